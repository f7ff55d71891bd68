package io.nyala.cli.sql;

import java.io.PrintWriter;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Optional;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** How nyala sql prints rows. */
public enum OutputFormat {
    ALIGNED,
    CSV,
    JSON;

    static Optional<OutputFormat> findByName(String name) {
        return Arrays.stream(values())
                .filter(format -> format.name().equalsIgnoreCase(name))
                .findFirst();
    }

    public void printRows(ResultSet rows, PrintWriter output) throws SQLException {
        switch (this) {
            case ALIGNED -> new AlignedPrinter(rows, output).printRows();
            case CSV -> ExportPrinters.printCsv(rows, output);
            case JSON -> ExportPrinters.printJson(rows, output);
        }
    }

    static final class Converter implements ITypeConverter<OutputFormat> {
        @Override
        public OutputFormat convert(String name) {
            return findByName(name).orElseThrow(() -> new TypeConversionException("expected aligned, csv or json"));
        }
    }
}
