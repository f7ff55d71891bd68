package io.nyala.testing.sql.function;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Generates interval literals, and calls of to_char on intervals, from their grammars. */
record LiteralGenerator(Random random) {
    private static final String SIGNS = "¦¦-";
    private static final String NUMBERS = "0¦1¦2¦13¦100¦1.5¦0.25¦1.999999¦0.0000005¦12345.678";
    private static final String UNITS = "min¦hours¦days¦weeks¦mons¦years¦decades¦c";

    /** PostgreSQL drops the fractions to the right of a time, and refuses ms and us beside a time or fractional seconds. */
    String generateInterval() {
        if (random.nextInt(3) == 0) {
            return "P" + generateIsoPart("Y¦M¦W¦D", "0001-02-03¦00010203¦1-2¦1¦1.5-2.5¦1D2")
                    + (random.nextBoolean() ? "" : "T" + generateIsoPart("H¦M¦S", "04:05:06.5¦040506¦4:5¦4¦1H2:3"));
        }
        boolean hasSubsecondUnits = random.nextInt(4) == 0;
        String units = (hasSubsecondUnits ? "us¦ms¦" : "s¦") + UNITS;
        List<String> fields = new ArrayList<>();
        for (int count = random.nextInt(3); count >= 0; count--) {
            fields.add(chooseOne(SIGNS) + chooseOne(NUMBERS) + chooseOne(" ¦") + chooseOne(units));
        }
        fields.add(chooseOne("¦¦1-2¦-0-11¦@¦ago"));
        Collections.shuffle(fields, random);
        return String.join(" ", fields) + " " + chooseOne(hasSubsecondUnits ? "¦5" : "¦¦5¦1:05¦-100:59:07.5¦3 4:05:06");
    }

    String generateIntervalFormatting() {
        return "to_char(interval '%s years %s months %s days %s', '%s%s%s')"
                .formatted(
                        chooseOne("0¦1¦-5¦-100¦-2000¦2024"),
                        chooseOne("0¦3¦-3"),
                        chooseOne("0¦4¦-4¦-400"),
                        chooseOne(SIGNS) + chooseOne("0:07:05.5¦12:00¦13:59¦24:00:01.000123"),
                        chooseOne("¦¦FM"),
                        chooseOne("YYYY¦YYY¦YY¦Y¦Y,YYY¦CC¦MM¦DD¦DDD¦HH12¦HH24¦MI¦SS¦SSSS¦MS¦US¦FF2¦AM"),
                        chooseOne("¦¦th"));
    }

    private String generateIsoPart(String designators, String alternativeFormats) {
        if (random.nextInt(3) == 0) {
            return chooseOne(alternativeFormats);
        }
        StringBuilder part = new StringBuilder();
        for (int count = random.nextInt(3); count > 0; count--) {
            part.append(chooseOne(SIGNS)).append(chooseOne(NUMBERS)).append(chooseOne(designators));
        }
        return part.toString();
    }

    private String chooseOne(String choices) {
        List<String> values = SampleValues.split(choices);
        return values.get(random.nextInt(values.size()));
    }
}
