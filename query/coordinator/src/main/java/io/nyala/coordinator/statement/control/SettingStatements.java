package io.nyala.coordinator.statement.control;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.session.CommandResult;
import io.nyala.coordinator.session.StatementContext;
import io.nyala.coordinator.system.CatalogView;
import io.nyala.function.text.SqlQuoting;
import io.nyala.parser.ast.Statement;
import io.nyala.runtime.setting.SessionSettings;
import io.nyala.runtime.setting.Setting;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** SET and RESET. */
public final class SettingStatements {
    private SettingStatements() {}

    public static CommandResult setVariable(Statement.SetVariable set, StatementContext context) {
        String text = joinValues(set.name(), set.values());
        if (SessionSettings.isCustomName(set.name())) {
            context.getSession().getSettings().setCustomValue(set.name(), text, set.isLocal());
        } else {
            changeSetting(context, Setting.getByName(set.name()), text, set.isLocal());
        }
        return CommandResult.ofTag("SET");
    }

    /** Returns the text of a setting that was given as a list, or null for DEFAULT. */
    public static @Nullable String joinValues(String settingName, List<String> values) {
        boolean isQuoted = settingName.equalsIgnoreCase(Setting.SEARCH_PATH.getSqlName());
        return values.isEmpty()
                ? null
                : values.stream()
                        .map(value -> isQuoted ? SqlQuoting.quoteIdentifier(value) : value)
                        .collect(Collectors.joining(", "));
    }

    public static CommandResult resetVariable(Statement.ResetVariable reset, StatementContext context) {
        if (reset.name() == null) {
            context.getTransaction().fixModes();
            context.getSession().getSettings().resetAllExceptRole();
        } else if (SessionSettings.isCustomName(reset.name())) {
            context.getSession().getSettings().setCustomValue(reset.name(), null, false);
        } else {
            changeSetting(context, Setting.getByName(reset.name()), null, false);
        }
        return CommandResult.ofTag("RESET");
    }

    /** @param text null for the value that the session started with */
    static void changeSetting(StatementContext context, Setting setting, @Nullable String text, boolean isLocal) {
        SessionSettings settings = context.getSession().getSettings();
        if (setting == Setting.ROLE && text != null && !text.equals(setting.getDefaultValue())) {
            CatalogView catalog = context.getScope().catalog();
            catalog.checkMembership(catalog.getSessionRole(), catalog.getRole(text));
        }
        if (setting == Setting.DEFAULT_TRANSACTION_ISOLATION || setting == Setting.DEFAULT_TRANSACTION_READ_ONLY) {
            context.getTransaction().fixModes();
        }
        String oldValue = settings.getValue(setting);
        settings.setValue(setting, text, isLocal);
        boolean isModeChanged = !settings.getValue(setting).equals(oldValue)
                && (setting == Setting.TRANSACTION_ISOLATION
                        || (setting == Setting.TRANSACTION_READ_ONLY && oldValue.equals("on")));
        if (isModeChanged && context.getTransaction().hasReadSnapshot()) {
            throw new NyalaException(
                    SqlState.ACTIVE_SQL_TRANSACTION, setting.getSqlName() + " must be set before any query");
        } else if (isModeChanged
                && setting == Setting.TRANSACTION_ISOLATION
                && context.getTransaction().getSavepoints().getCount() > 0) {
            // ROLLBACK TO would restore the level, but not the snapshot.
            throw new NyalaException(
                    SqlState.ACTIVE_SQL_TRANSACTION, setting.getSqlName() + " must not be set within a savepoint");
        }
    }
}
