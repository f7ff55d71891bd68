package io.nyala.execution.write;

import io.nyala.storage.write.FileIdRange;

/**
 * What all TableWrite nodes of one attempt share on one node. A plan can have several, such as one for each input of a union.
 *
 * @param fileIds must not overlap the range of another node or attempt
 * @param validatesText whether the rows may have text of an external file, which a scan does not check for zero bytes and UTF-8
 */
public record WriteContext(FileIdRange fileIds, boolean validatesText) {}
