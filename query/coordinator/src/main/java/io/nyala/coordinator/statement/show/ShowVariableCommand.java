package io.nyala.coordinator.statement.show;

import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.session.Command;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** SHOW of one setting, or of all. */
public record ShowVariableCommand(Statement.ShowVariable show) implements Command {
    @Override
    public Optional<List<ResultColumn>> describeColumns(StatementContext context) {
        return Optional.of(getColumns());
    }

    @Override
    public CommandResult execute(StatementContext context) {
        SessionSettings settings = context.getSession().getSettings();
        List<List<String>> rows = show.name() != null
                ? List.of(List.of(settings.getValue(show.name())))
                : Arrays.stream(Setting.values())
                        .sorted(Comparator.comparing(Setting::getSqlName, String.CASE_INSENSITIVE_ORDER))
                        .map(setting ->
                                List.of(setting.getSqlName(), settings.getValue(setting), setting.getDescription()))
                        .toList();
        return CommandResult.ofRows("SHOW", getColumns(), rows);
    }

    private List<ResultColumn> getColumns() {
        return show.name() == null
                ? ResultColumn.ofText("name", "setting", "description")
                : ResultColumn.ofText(
                        SessionSettings.isCustomName(show.name())
                                ? show.name()
                                : Setting.getByName(show.name()).getSqlName());
    }
}
