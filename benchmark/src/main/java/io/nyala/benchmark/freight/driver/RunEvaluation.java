package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.freight.driver.RunRecord.QueryOutcome;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The result of checking the answers of a run.
 *
 * @param report omits the sessions on faulted workers and the greedy role
 */
public record RunEvaluation(RunReport report, long checkedCount, long wrongCount) {
    /**
     * Checks the answers and prints the reports.
     *
     * @param faultedIndexes workers that count as faulted throughout the run
     */
    public static RunEvaluation evaluateRun(RunRecord run, double checkedShare, Set<Integer> faultedIndexes) {
        RunRecord checkedRun = new AnswerChecker(run).checkSample(checkedShare);
        List<QueryOutcome> answers =
                run.selectQueries(query -> query.error() == null).queries();
        RunEvaluation evaluation = new RunEvaluation(
                printReports(checkedRun, faultedIndexes),
                answers.stream()
                        .filter(query -> AnswerChecker.isSampled(query, checkedShare))
                        .count(),
                new RunReport(checkedRun).countWrongAnswers());
        System.out.printf(
                "checked %d of %d answers: %d wrong%n", evaluation.checkedCount, answers.size(), evaluation.wrongCount);
        return evaluation;
    }

    /** Returns 1 if an answer is wrong, or if a write or a query on a session without a fault failed. */
    public int getExitStatus() {
        return wrongCount > 0 || report.hasFailures() ? 1 : 0;
    }

    /** Prints the sessions on faulted workers, the greedy role and the remaining queries apart, and returns the last report. */
    private static RunReport printReports(RunRecord run, Set<Integer> faultedIndexes) {
        Predicate<QueryOutcome> isFaulted =
                query -> faultedIndexes.contains(query.workerIndex()) || run.hasFaultedSession(query);
        printPart("Sessions on the faulted workers", run.selectQueries(isFaulted));
        RunRecord unfaultedRun = run.selectQueries(isFaulted.negate());
        printPart("The greedy role", unfaultedRun.selectQueries(QueryOutcome::isGreedy));
        RunReport report = new RunReport(unfaultedRun.selectQueries(query -> !query.isGreedy()));
        report.printReport(System.out);
        return report;
    }

    private static void printPart(String title, RunRecord part) {
        if (!part.queries().isEmpty()) {
            System.out.println(title + ":");
            new RunReport(part).printQueryRows(System.out);
            System.out.println();
        }
    }
}
