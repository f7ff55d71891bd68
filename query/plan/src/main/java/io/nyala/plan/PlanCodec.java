package io.nyala.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Converts fragments to bytes and back, as a prefix-order stream of Protocol Buffers primitives. Unlike generated
 * messages, the stream has no nesting limit and loads no descriptors on a cold node. It is never stored: the transport
 * handshake ensures that both ends have one protocol version.
 */
public final class PlanCodec {
    private static final int BUFFER_BYTES = 1024;

    private PlanCodec() {}

    /** The fragment must have no VirtualScan, which holds for every placement other than COORDINATOR. */
    public static ByteString encodeFragment(Fragment fragment) {
        ByteString.Output bytes = ByteString.newOutput(BUFFER_BYTES);
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
        try {
            new PlanWriter(output).writeFragment(fragment);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }

    public static Fragment decodeFragment(ByteString bytes) {
        try {
            return new PlanReader(bytes.newCodedInput()).readFragment();
        } catch (IOException | IndexOutOfBoundsException e) {
            throw new NyalaException(SqlState.PROTOCOL_VIOLATION, "malformed plan fragment: " + e.getMessage(), e);
        }
    }
}
