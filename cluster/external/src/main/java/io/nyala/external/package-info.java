/** Tables whose files another system owns. See docs/external-tables.md and journal/external-tables.md. */
package io.nyala.external;
