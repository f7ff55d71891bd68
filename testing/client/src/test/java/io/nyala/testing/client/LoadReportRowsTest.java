package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records of a CSV file that may be no data. */
class LoadReportRowsTest extends LoadTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {"depot,city", "\uFEFFdepot,city", "\uFEFF\"depot\",\"city\"", "\"depot\",\"city\"", "Depot,City"
            })
    void refusesARepeatedHeader(String header) throws Exception {
        Path file = writeText("a.csv", "depot,city\nA1,Oslo\n" + header + "\nC3,Turku\n");
        assertLoadFails(file, "line 3: the record repeats the header", "--create", "--header");
        assertLoadSucceeds(file, "--create", "--repeated-headers", "skip");
        assertThat(query("TABLE t")).containsExactlyInAnyOrder("A1|Oslo", "C3|Turku");
        assertLoadFails(file, "--repeated-headers skip");
        assertLoadFails(file, "line 1: the record repeats the header", "--no-header");
        assertThat(assertLoadSucceeds(file, "--repeated-headers", "keep")).contains("Loaded 3 rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"city,depot", "\uFEFFsite,town"})
    void neverSkipsTheHeaderOfOtherColumns(String header) throws Exception {
        execute("CREATE TABLE t (depot text, city text)");
        Path file = writeText("a.csv", "depot,city\nA1,Oslo\n" + header + "\nTurku,C3\n");
        assertLoadFails(file, "Load the directory", "--repeated-headers", "skip");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "city\nOslo\nRiga\n(2 rows)\n",
                "city\n----\nOslo\nRiga\n",
                "city,id\n----,--\nOslo,1\nRiga,2\n\n(2 rows affected)\n",
                " city | id \n------+----\n Oslo |  1\n Riga |  2\n(2 rows)\n\n"
            })
    void refusesTheLinesThatSqlClientsAdd(String text) throws Exception {
        Path file = writeText("a.csv", text);
        assertLoadFails(file, "--report-lines skip", "--create");
        assertLoadSucceeds(file, "--create", "--report-lines", "skip");
        assertThat(query("SELECT city FROM t")).containsExactlyInAnyOrder("Oslo", "Riga");
        assertLoadFails(file, "--report-lines skip");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Oslo,5.5,2 Riga,7.25,3 Turku,9,4 Total,21.75,9",
                "Oslo,5.5,2 Riga,7.25,3 Turku,9,4 Everywhere,21.75,9",
                "World,21.75,9 Oslo,5.5,2 Riga,7.25,3 Turku,9,4",
                "Oslo,5.5,2 Riga,7.25,3 Turku,9,4 ,21.75,",
                "Oslo,5.5,2 Riga,7.25,3 Turku,9,4 TOTAL:,21.76,3",
                "Oslo,1005.5,2 Riga,-992.75,3 Turku,9,4 Sum,21.75,9"
            })
    void refusesARowOfTotals(String records) throws Exception {
        Path file = writeText("a.csv", "depot,kg,pallets\n" + records.replace(' ', '\n'));
        assertLoadFails(file, "--totals skip", "--create");
        assertLoadSucceeds(file, "--create", "--totals", "skip");
        assertThat(query("SELECT count(*), sum(kg) FROM t")).containsExactly("3|21.75");
        assertLoadFails(file, "--totals skip");
        assertThat(assertLoadSucceeds(file, "--totals", "keep")).contains("Loaded 4 rows");
    }

    @Test
    void findsTheTotalsOfManyChunks() throws Exception {
        StringBuilder text = new StringBuilder("id;kg\n");
        for (int id = 0; id < 100_000; id++) {
            text.append(id).append(";1,1\n");
        }
        Path file = writeText("a.csv", text + "Overall result;110.000,0\n;\n");
        assertLoadFails(file, "line 100002", "--create", "--decimal-comma");
        assertLoadSucceeds(file, "--create", "--decimal-comma", "--totals", "skip", "--skip-empty-rows");
        assertThat(query("SELECT max(id), sum(kg) FROM t")).containsExactly("99999|110000.0");
    }

    @Test
    void neverSkipsTheTotalsAboveSubtotals() throws Exception {
        Path file = writeText("a.csv", "depot,kg\nA,1\nB,2\nNorth,3\nC,4\nSouth,4\nGrand Total,7\n");
        assertLoadFails(file, "subtotals", "--create", "--totals", "skip");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Total,12.75 Average,6.38",
                "Total,12.75 , Source:finance,",
                "Subtotal,12.75 Turku,9 Subtotal,9",
                "Total,12.75 depot,kg Turku,9 Kiel,2 Total,11"
            })
    void neverSkipsTotalsThatOtherRecordsFollow(String records) throws Exception {
        Path file = writeText("a.csv", "depot,kg\nOslo,5.5\nRiga,7.25\n" + records.replace(' ', '\n'));
        String message = "line 4: the record may be a row of totals";
        assertLoadFails(file, message, "--create", "--repeated-headers", "skip");
        assertLoadFails(file, message, "--create", "--repeated-headers", "skip", "--totals", "skip");
        assertLoadSucceeds(file, "--create", "--repeated-headers", "skip", "--totals", "keep");
    }

    @Test
    void findsTheTotalsOfManyChunksAboveANote() throws Exception {
        Path file =
                writeText("a.csv", "depot,kg\n" + "Oslo,1.5\n".repeat(300_000) + "Total,450000\nSource: finance,\n");
        assertLoadFails(file, "line 300002: the record may be a row of totals", "--create");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,name 1,Male 2,Female 3,All",
                "id,name 1,All 2,Active",
                "id,name 1,a 2,b 3,All 4,c",
                "id,company,year 1,Shell,2024 2,BP,2024 3,Total,2024",
                "audience,year,cost all,2025,120.5 young,2025,80 old,2025,33",
                "cpu,cores,idle all,4,91.5 all,4,77.1",
                "cpu,idle all,20.5 all,10.25 all,30.75 all,5",
                "State,Abbreviation Alabama,AL Alaska,AK",
                "id,name 1,a 2,b 3,c",
                "id,name 1,a 2,b 3,",
                "id,kg,price 0,0,0 1,11,1.25 2,22,2.50 3,33,3.75",
                "name,count a,0 b,0 c,0 d,0 Total,0",
                "company,sales Eni,94 Shell,316 Total,237",
                "name,change a,1 b,-1 c,1 d,-1 e,1 f,1",
                "name,grade -,- Ada,--",
                "word,count word,5 count,7",
                "name,city kim,oslo lee,turku",
                "depot,harbor A1,Oslo B2,Riga",
                "Customer_Name,Harbor Ada,Oslo Kim,Riga",
                "Depot,Harbor A1,Oslo B2,Riga"
            })
    void loadsOrdinaryFilesWithoutAnOption(String records) throws Exception {
        assertLoadSucceeds(writeText("a.csv", records.replace(' ', '\n')), "--create");
        assertThat(query("TABLE t")).hasSize(records.split(" ", -1).length - 1);
    }

    @Test
    void aCoincidenceAmongManySmallFilesIsNoRowOfTotals() throws Exception {
        Random random = new Random(1);
        for (int fileIndex = 0; fileIndex < 2000; fileIndex++) {
            StringBuilder text = new StringBuilder("name,count\n");
            for (int rowIndex = 0; rowIndex < 5; rowIndex++) {
                text.append("a,")
                        .append(1 + (int) (4 * random.nextExponential()))
                        .append('\n');
            }
            writeText(fileIndex + ".csv", text.toString());
        }
        assertThat(assertLoadSucceeds(directory, "--create")).contains("Loaded 10000 rows");
    }
}
