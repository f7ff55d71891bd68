@NullMarked
package io.nyala.metadata.authorization;

import org.jspecify.annotations.NullMarked;
