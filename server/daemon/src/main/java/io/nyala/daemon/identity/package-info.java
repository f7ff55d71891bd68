@NullMarked
package io.nyala.daemon.identity;

import org.jspecify.annotations.NullMarked;
