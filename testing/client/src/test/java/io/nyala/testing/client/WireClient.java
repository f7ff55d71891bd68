package io.nyala.testing.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Sends protocol messages that drivers do not send, to a worker of the test's cluster. */
final class WireClient implements AutoCloseable {
    static final int PROTOCOL_VERSION = 3 << 16;

    private static final int CANCEL_REQUEST = 80877102;
    private static final String CLIENT_FIRST = "n=,r=nonce";

    private final Socket socket;
    private final DataInputStream input;
    private byte[] backendKey = new byte[0];

    record Message(char type, byte[] body) {
        /** Returns the type, followed by the SQLSTATE of an error or the status of ReadyForQuery. */
        String getSummary() {
            String text = new String(body, UTF_8);
            return switch (type) {
                case 'E' -> "E:" + text.substring(text.indexOf("\0C") + 2, text.indexOf("\0C") + 7);
                case 'Z' -> "Z:" + text;
                case 'C' -> "C:" + text.replace("\0", "");
                default -> String.valueOf(type);
            };
        }
    }

    WireClient(URI url) throws IOException {
        socket = new Socket(url.getHost(), url.getPort());
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    /** Encodes a String with its terminator, a Character as one byte, and a Short, Integer or byte[] as it is. */
    static byte[] encodeFields(Object... fields) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        for (Object field : fields) {
            output.writeBytes(
                    switch (field) {
                        case String text -> (text + "\0").getBytes(UTF_8);
                        case Character character -> new byte[] {(byte) character.charValue()};
                        case Short number ->
                            ByteBuffer.allocate(2).putShort(number).array();
                        case Integer number ->
                            ByteBuffer.allocate(4).putInt(number).array();
                        default -> (byte[]) field;
                    });
        }
        return output.toByteArray();
    }

    static byte[] encodeMessage(char type, Object... fields) {
        return encodeFields(type, encodeStartup(fields));
    }

    static byte[] encodeStartup(Object... fields) {
        byte[] body = encodeFields(fields);
        return encodeFields(body.length + 4, body);
    }

    void sendBytes(byte[]... parts) throws IOException {
        socket.getOutputStream().write(encodeFields((Object[]) parts));
    }

    void shutdownOutput() throws IOException {
        socket.shutdownOutput();
    }

    /** Returns the server-first message. */
    String startScramExchange(String userName, String... parameters) throws IOException {
        sendBytes(encodeStartup(PROTOCOL_VERSION, "user", userName, encodeFields((Object[]) parameters), ""));
        readMessage();

        byte[] initialResponse = ("n,," + CLIENT_FIRST).getBytes(UTF_8);
        sendBytes(encodeMessage('p', "SCRAM-SHA-256", initialResponse.length, initialResponse));
        return new String(readMessage().body(), UTF_8).substring(4);
    }

    /** Returns the last message of the startup, which is ReadyForQuery if the login succeeded. */
    String logIn(String userName, String password, String... parameters) throws IOException {
        return finishScramExchange(startScramExchange(userName, parameters), password);
    }

    /** Answers the result of startScramExchange, and returns the last message of the startup. */
    String finishScramExchange(String serverFirst, String password) throws IOException {
        String[] attributes = serverFirst.split(",", -1);
        ScramMechanism mechanism = ScramMechanism.SCRAM_SHA_256;
        byte[] clientKey = ScramFunctions.clientKey(
                mechanism,
                ScramFunctions.saltedPassword(
                        mechanism,
                        StringPreparation.POSTGRESQL_PREPARATION,
                        password.toCharArray(),
                        Base64.getDecoder().decode(attributes[1].substring(2)),
                        Integer.parseInt(attributes[2].substring(2))));
        String clientFinal = "c=biws," + attributes[0];
        byte[] signature = ScramFunctions.clientSignature(
                mechanism,
                ScramFunctions.storedKey(mechanism, clientKey),
                CLIENT_FIRST + "," + serverFirst + "," + clientFinal);
        sendBytes(encodeMessage(
                'p',
                (clientFinal + ",p="
                                + Base64.getEncoder().encodeToString(ScramFunctions.clientProof(clientKey, signature)))
                        .getBytes(UTF_8)));
        return readSummaries('Z').getLast();
    }

    /** Skips the probes for a disconnect, which depend on timing. */
    Message readMessage() throws IOException {
        Message message = readMessageOrProbe();
        boolean isProbe = backendKey.length > 0
                && message.type() == 'S'
                && new String(message.body(), UTF_8).startsWith("server_encoding");
        backendKey = message.type() == 'K' ? message.body() : backendKey;
        return isProbe ? readMessage() : message;
    }

    Message readMessageOrProbe() throws IOException {
        return new Message((char) input.readUnsignedByte(), input.readNBytes(input.readInt() - 4));
    }

    int getProcessId() {
        return ByteBuffer.wrap(backendKey).getInt();
    }

    /** Returns once the server has processed the request, and closed its connection. */
    void cancelStatement() throws IOException {
        try (Socket cancelSocket = new Socket(socket.getInetAddress(), socket.getPort())) {
            cancelSocket.getOutputStream().write(encodeStartup(CANCEL_REQUEST, backendKey));
            cancelSocket.getInputStream().readAllBytes();
        }
    }

    /** Reads through the first message of lastType, or until the server closes the connection. */
    List<Message> readMessages(char lastType) throws IOException {
        List<Message> messages = new ArrayList<>();
        try {
            do {
                messages.add(readMessage());
            } while (messages.getLast().type() != lastType);
            return messages;
        } catch (EOFException | SocketException e) {
            return messages;
        }
    }

    List<String> readSummaries(char lastType) throws IOException {
        return readMessages(lastType).stream().map(Message::getSummary).toList();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
