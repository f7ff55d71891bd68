package io.nyala.testing.client;

import static io.nyala.testing.client.WireClient.encodeFields;
import static io.nyala.testing.client.WireClient.encodeMessage;
import static io.nyala.testing.client.WireClient.encodeStartup;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends seeded mutations of valid messages. A worker must answer each with results or a clean error. */
@Timeout(3600)
class ProtocolFuzzTest extends ClientTestBase {
    private static final int CASE_COUNT = Integer.getInteger("nyala.fuzz.cases", 1500);
    private static final long SEED = Long.getLong("nyala.fuzz.seed", 1);
    private static final byte[] SYNC = encodeMessage('S');
    private static final List<String> TYPED_VALUES = List.of(
            "true",
            "1::int2",
            "1::int4",
            "1::int8",
            "1.5::float4",
            "1.5::float8",
            "12345.678::numeric",
            "'abc'::text",
            "'abc'::varchar",
            "'\\x01'::bytea",
            "DATE '2026-01-01'",
            "TIME '10:00'",
            "TIMESTAMP '2026-01-01 10:00'",
            "TIMESTAMPTZ '2026-01-01 10:00+01'",
            "INTERVAL '1 month 2 days 3 seconds'",
            "'00112233-4455-6677-8899-aabbccddeeff'::uuid",
            "'{\"a\": [1]}'::json",
            "ARRAY[1, NULL]",
            "ARRAY['a', 'b']",
            "ARRAY[1.5::numeric]",
            "'pg_class'::regclass");

    private final Random random = new Random(SEED);

    private record Sample(int typeOid, short format, byte[] bytes) {}

    @Test
    void survivesMutatedParameterValues() throws IOException {
        try (WireClient client = openWireClient()) {
            List<Sample> samples = new ArrayList<>();
            for (String value : TYPED_VALUES) {
                samples.add(readSample(client, value, (short) 0));
                samples.add(readSample(client, value, (short) 1));
            }
            for (int caseIndex = 0; caseIndex < CASE_COUNT; caseIndex++) {
                Sample sample = choose(samples);
                byte[] value = mutateBytes(sample.bytes());
                client.sendBytes(
                        encodeMessage('P', "", "SELECT $1", (short) 1, sample.typeOid()),
                        encodeMessage(
                                'B',
                                "",
                                "",
                                (short) 1,
                                sample.format(),
                                (short) 1,
                                value.length,
                                value,
                                (short) 1,
                                (short) random.nextInt(2)),
                        encodeMessage('E', "", 0),
                        SYNC);
                assertClean(
                        client.readMessages('Z'), "type " + sample.typeOid() + ", format " + sample.format(), value);
            }
        }
    }

    @Test
    void survivesMutatedMessagesInAnyOrder() throws IOException {
        List<WireClient.Message> templates = List.of(
                createMessage('P', "s", "SELECT $1::int + n FROM generate_series(1, 3) n", (short) 1, 23),
                createMessage('P', "", "FETCH 1 FROM p", (short) 0),
                createMessage('B', "p", "s", (short) 1, (short) 1, (short) 1, 4, 7, (short) 1, (short) 1),
                createMessage('B', "", "", (short) 0, (short) 0, (short) 0),
                createMessage('D', 'S', "s"),
                createMessage('D', 'P', "p"),
                createMessage('E', "p", 1),
                createMessage('E', "", 0),
                createMessage('C', 'S', "s"),
                createMessage('C', 'P', "p"),
                createMessage('P', "", "BEGIN", (short) 0),
                createMessage('P', "", "ROLLBACK", (short) 0),
                createMessage('P', "", "CLOSE ALL", (short) 0),
                createMessage('P', "", "EXECUTE s (1)", (short) 0),
                createMessage('H'),
                createMessage('d', "1"),
                createMessage('c'),
                createMessage('f', "reason"));
        try (WireClient client = openWireClient()) {
            for (int caseIndex = 0; caseIndex < CASE_COUNT; caseIndex++) {
                byte[] request = new byte[0];
                for (int count = random.nextInt(1, 7); count > 0; count--) {
                    WireClient.Message template = choose(templates);
                    request = encodeFields(
                            request,
                            encodeMessage(
                                    template.type(),
                                    random.nextInt(4) == 0 ? mutateBytes(template.body()) : template.body()));
                }
                client.sendBytes(request, SYNC);
                assertClean(client.readMessages('Z'), "messages", request);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv", "binary"})
    void survivesMutatedCopyData(String format) throws IOException, SQLException {
        execute(
                "CREATE TABLE t AS SELECT n, E'a\"b,\\n' AS note, 1.5 AS weight, DATE '2026-01-01' AS day, ARRAY[n] AS items FROM generate_series(1, 2) n");
        try (WireClient client = openWireClient()) {
            client.sendBytes(encodeMessage('Q', "COPY t TO STDOUT (FORMAT " + format + ")"));
            byte[] sample = encodeFields(client.readMessages('Z').stream()
                    .filter(message -> message.type() == 'd')
                    .map(WireClient.Message::body)
                    .toArray());
            for (int caseIndex = 0; caseIndex < CASE_COUNT / 30; caseIndex++) {
                byte[] data = mutateBytes(sample);
                client.sendBytes(
                        encodeMessage('Q', "COPY t FROM STDIN (FORMAT " + format + ")"),
                        encodeMessage('d', data),
                        encodeMessage('c'));
                assertClean(client.readMessages('Z'), "COPY data", data);
            }
        }
    }

    @Test
    void survivesBrokenFramingBeforeAndAfterLogin() throws IOException, SQLException {
        byte[] login = encodeFields(
                encodeStartup(WireClient.PROTOCOL_VERSION, "user", "admin", ""),
                encodeMessage('p', "SCRAM-SHA-256", 9, "n,,n=,r=a".getBytes(UTF_8)),
                encodeMessage('p', ("c=biws,r=a,p=" + "A".repeat(43) + "=").getBytes(UTF_8)));
        byte[] request =
                encodeFields(encodeMessage('Q', "SELECT 1"), encodeMessage('P', "", "SELECT 2", (short) 0), SYNC);
        for (int caseIndex = 0; caseIndex < CASE_COUNT / 10; caseIndex++) {
            boolean isLoggedIn = caseIndex % 4 == 0;
            try (WireClient client = isLoggedIn ? openWireClient() : new WireClient(URI.create(cluster.getSqlUrl(0)))) {
                byte[] data = mutateBytes(isLoggedIn ? request : login);
                client.sendBytes(data);
                client.shutdownOutput();
                assertThat(client.readSummaries('\0'))
                        .as(HexFormat.of().formatHex(data))
                        .doesNotContain("E:XX000", "E:53200");
            }
        }
        assertThat(query("SELECT 1")).containsExactly("1");
    }

    private static Sample readSample(WireClient client, String value, short format) throws IOException {
        client.sendBytes(
                encodeMessage('P', "", "SELECT " + value + " AS v", (short) 0),
                encodeMessage('B', "", "", (short) 0, (short) 0, (short) 1, format),
                encodeMessage('D', 'P', ""),
                encodeMessage('E', "", 0),
                SYNC);
        List<WireClient.Message> messages = client.readMessages('Z');
        byte[] row = messages.get(3).body();
        return new Sample(
                ByteBuffer.wrap(messages.get(2).body()).getInt(10), format, Arrays.copyOfRange(row, 6, row.length));
    }

    private static WireClient.Message createMessage(char type, Object... fields) {
        return new WireClient.Message(type, encodeFields(fields));
    }

    private static void assertClean(List<WireClient.Message> messages, String description, byte[] input) {
        assertThat(messages.stream().map(WireClient.Message::getSummary))
                .as(() -> description + " " + HexFormat.of().formatHex(input) + ": "
                        + messages.stream()
                                .filter(message -> message.type() == 'E')
                                .map(message -> new String(message.body(), UTF_8))
                                .toList())
                .doesNotContain("E:XX000", "E:53200")
                .last(InstanceOfAssertFactories.STRING)
                .startsWith("Z");
    }

    private <T> T choose(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    private byte[] mutateBytes(byte[] original) {
        byte[] bytes = original;
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            int start = random.nextInt(bytes.length + 1);
            byte[] replacement = switch (random.nextInt(4)) {
                case 0 -> new byte[0];
                case 1 -> encodeFields((char) random.nextInt(256));
                case 2 ->
                    encodeFields(choose(List.of('\\', '"', ',', '\n', '\r', '\t', '9', '-', '.', 'e', '{', '\0')));
                default -> encodeFields(choose(List.of(0, -1, 1, 0x7FFF, Integer.MAX_VALUE, Integer.MIN_VALUE)));
            };
            int end = Math.min(bytes.length, start + (random.nextInt(4) == 0 ? random.nextInt(5) : replacement.length));
            bytes = encodeFields(
                    Arrays.copyOf(bytes, start), replacement, Arrays.copyOfRange(bytes, end, bytes.length));
        }
        return bytes;
    }
}
