/** The published metadata version, the commit that builds its successor, and the encoding of its root. */
package io.nyala.metadata.state;
