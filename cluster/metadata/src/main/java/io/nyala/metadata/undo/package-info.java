/** What each retained version did to tables, for reads of earlier versions and for UNDROP. */
package io.nyala.metadata.undo;
