/** The semantics that only the replay of logs below FeatureLevel.MINIMUM needs. Its results must never change. */
package io.nyala.metadata.legacy;
