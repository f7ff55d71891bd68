package io.nyala.cli;

import io.nyala.daemon.DaemonMain;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NodeRole;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Runs one daemon in the foreground. Its flags are generated from the settings of its role. */
final class DaemonCommand implements Callable<Integer> {
    private static final String CONFIG_FLAG = "--config";

    private final NodeRole role;
    private final CommandSpec spec = CommandSpec.wrapWithoutInspection(this);

    private DaemonCommand(NodeRole role) {
        this.role = role;
    }

    static CommandSpec createSpec(NodeRole role) {
        CommandSpec spec = new DaemonCommand(role).spec.name(role.getLabel());
        spec.usageMessage()
                .abbreviateSynopsis(true)
                .sortOptions(false)
                .description(
                        switch (role) {
                            case WORKER -> "Runs a worker in the foreground.";
                            case HEALTH -> "Runs the health service in the foreground.";
                            case CATALOG -> "Runs a catalog replica in the foreground.";
                        });
        spec.addOption(OptionSpec.builder(CONFIG_FLAG)
                .paramLabel("FILE")
                .type(Path.class)
                .description("A file of \"key = value\" lines, whose keys are the flags below. Flags take precedence.")
                .build());
        for (DaemonSetting<?> setting : DaemonSetting.getSettings()) {
            if (setting.roles().contains(role)) {
                OptionSpec.Builder option = OptionSpec.builder("--" + setting.key())
                        .paramLabel(setting.valueLabel())
                        .type(String.class)
                        .description(setting.getHelpText().replace("%", "%%"));
                spec.addOption((setting.valueLabel().equals("BOOLEAN")
                                ? option.arity("0..1").fallbackValue("true")
                                : option)
                        .build());
            }
        }
        return spec;
    }

    @Override
    public Integer call() throws InterruptedException {
        Map<String, String> flags = new LinkedHashMap<>();
        for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
            if (!option.longestName().equals(CONFIG_FLAG)) {
                flags.put(option.longestName().substring(2), option.getValue());
            }
        }
        DaemonMain.runDaemon(role, spec.findOption(CONFIG_FLAG).getValue(), flags);
        return 0;
    }
}
