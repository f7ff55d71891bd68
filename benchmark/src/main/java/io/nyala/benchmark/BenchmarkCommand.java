package io.nyala.benchmark;

import io.nyala.benchmark.client.ClientPathsCommand;
import io.nyala.benchmark.client.FairnessCommand;
import io.nyala.benchmark.client.ModificationCommand;
import io.nyala.benchmark.client.OverloadCommand;
import io.nyala.benchmark.disk.ColdScanCommand;
import io.nyala.benchmark.disk.DeviceScanCommand;
import io.nyala.benchmark.disk.ExternalScanCommand;
import io.nyala.benchmark.disk.ImportCommand;
import io.nyala.benchmark.disk.RefillCommand;
import io.nyala.benchmark.freight.FreightCommand;
import io.nyala.benchmark.freight.slice.RestartCommand;
import io.nyala.benchmark.kernel.KernelCommand;
import io.nyala.benchmark.kernel.OperatorCommand;
import io.nyala.benchmark.largeworker.LargeWorkerCommand;
import io.nyala.benchmark.metadata.MetadataCommand;
import io.nyala.benchmark.metadata.PruningCommand;
import io.nyala.benchmark.parquet.ParquetCommand;
import io.nyala.benchmark.synthetic.SyntheticCommand;
import io.nyala.benchmark.tpc.TpcCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of bin/benchmark. */
@Command(
        name = "benchmark",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            ClientPathsCommand.class,
            ColdScanCommand.class,
            ExternalScanCommand.class,
            FairnessCommand.class,
            DeviceScanCommand.class,
            FreightCommand.class,
            ImportCommand.class,
            LargeWorkerCommand.class,
            MetadataCommand.class,
            ModificationCommand.class,
            KernelCommand.class,
            ParquetCommand.class,
            OperatorCommand.class,
            OverloadCommand.class,
            PruningCommand.class,
            RefillCommand.class,
            RestartCommand.class,
            SyntheticCommand.class,
            TpcCommand.class,
        })
public final class BenchmarkCommand {
    private BenchmarkCommand() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BenchmarkCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }
}
