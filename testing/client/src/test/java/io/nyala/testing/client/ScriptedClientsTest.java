package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the test suites of the Python and Node.js drivers. bin/test installs those drivers. */
class ScriptedClientsTest extends ClientTestBase {
    private static final String PYTHON = System.getProperty("nyala.python", "/usr/bin/python3");

    @ParameterizedTest
    @ValueSource(strings = {"test_psycopg.py", "test_sqlalchemy.py", "test_odbc.py"})
    void pythonSuitePasses(String fileName) throws Exception {
        ProcessResult result = runClient("", PYTHON, "src/test/python/" + fileName);

        assertThat(result.exitStatus()).as(result.output()).isZero();
    }

    @Test
    void nodeSuitePasses() throws Exception {
        ProcessResult result = runClient("", "node", "--test", "src/test/node/pg.test.js");

        assertThat(result.exitStatus()).as(result.output()).isZero();
    }
}
