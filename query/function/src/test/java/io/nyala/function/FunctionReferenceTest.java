package io.nyala.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.function.library.FunctionFamily;
import io.nyala.function.registry.Declaration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Generates docs/functions.md from the declarations. -Dnyala.updateDocs=true rewrites the page. */
class FunctionReferenceTest {
    private static final String MARKER =
            "<!-- FunctionReferenceTest generates the rest of this page. Update it with -Dnyala.updateDocs=true. -->\n";

    @Test
    void pageIsCurrent() throws IOException {
        Path page = Path.of(System.getProperty("nyala.home"), "docs", "functions.md");
        String text = Files.readString(page);
        StringBuilder expected = new StringBuilder(text.substring(0, text.indexOf(MARKER)) + MARKER);
        for (FunctionFamily family : FunctionFamily.values()) {
            expected.append("\n## ")
                    .append(family.getTitle())
                    .append("\n\n| Name | Signature | Description |\n|---|---|---|\n");
            family.getDeclarations().getDeclarations().stream()
                    .filter(declaration -> !declaration.isInternal())
                    .map(FunctionReferenceTest::formatRow)
                    .forEach(expected::append);
        }
        if (Boolean.getBoolean("nyala.updateDocs")) {
            Files.writeString(page, expected);
        }
        assertThat(page).hasContent(expected.toString());
    }

    private static String formatRow(Declaration declaration) {
        String signature = declaration.getSignature();
        if (declaration.getKind() == FunctionKind.ORDERED_SET_AGGREGATE) {
            signature = signature.replaceFirst("\\((\\w+), bool(?:, )?(.*?)\\)", "($2)_WITHIN_GROUP_(ORDER_BY_$1)");
        }
        int listStart = signature.indexOf('(');
        int listEnd = signature.lastIndexOf(')') + 1;
        String[] resultAndTypes = signature.substring(listEnd).split(" for ", -1);
        String types = resultAndTypes.length > 1 ? ", N in " + resultAndTypes[1].replace(" ", ", ") : "";
        return Stream.of(
                        "`" + signature.substring(0, listStart).replace(" ", "`, `") + "`",
                        "`" + signature.substring(listStart, listEnd).replace('_', ' ') + " ->" + resultAndTypes[0]
                                + "`" + types,
                        declaration.getDescription().replace("\\", "\\\\"))
                .map(cell -> cell.replace("|", "\\|"))
                .collect(Collectors.joining(" | ", "| ", " |\n"));
    }
}
