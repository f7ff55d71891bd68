package io.nyala.optimizer.partition;

import static java.util.Objects.requireNonNull;

import io.nyala.function.EvaluationContext;
import io.nyala.function.bounds.BoundsEvaluator;
import io.nyala.function.bounds.BoundsEvaluator.Outcome;
import io.nyala.function.expression.Expression;
import io.nyala.function.expression.Expression.Column;
import io.nyala.metadata.bounds.ColumnBounds;
import io.nyala.optimizer.scan.FileSelection;
import io.nyala.optimizer.tree.Plans;
import io.nyala.plan.PlanNode.ScanColumn;
import io.nyala.vector.ValueBounds;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Narrows the partitions of one scan to the files whose column bounds admit its filter: manifests, blocks of adjacent files, then files. */
final class FilePruner {
    private static final int BLOCK_FILE_COUNT = 32;

    private static final class Conjunct {
        final Expression expression;
        final BoundsEvaluator evaluator;

        /** Whether every row of the files that are selected so far satisfies it. */
        boolean isSatisfied = true;

        Conjunct(Expression expression, BoundsEvaluator evaluator) {
            this.expression = expression;
            this.evaluator = evaluator;
        }
    }

    private final ScanBounds scanBounds;
    private final List<Conjunct> conjuncts;
    private final ValueBounds[] bounds;

    private FilePruner(ScanBounds scanBounds, List<Expression> expressions, EvaluationContext context) {
        this.scanBounds = scanBounds;
        List<Column> columns = Plans.mapList(scanBounds.scan().columns(), ScanColumn::column);
        conjuncts = Plans.mapList(
                expressions, expression -> new Conjunct(expression, new BoundsEvaluator(expression, columns, context)));
        bounds = new ValueBounds[columns.size()];
    }

    static PrunedScan pruneFiles(
            PrunedScan partitions, List<FileSelection> candidates, ScanBounds scanBounds, EvaluationContext context) {
        FilePruner pruner = new FilePruner(scanBounds, partitions.getRowConjuncts(scanBounds.scan()), context);
        List<FileSelection> selections = new ArrayList<>();
        candidates.forEach(selection -> pruner.addSelection(selection, selections));
        return partitions.narrowFiles(
                selections,
                pruner.conjuncts.stream()
                        .filter(conjunct -> conjunct.isSatisfied)
                        .map(conjunct -> conjunct.expression)
                        .toList());
    }

    private void addSelection(FileSelection selection, List<FileSelection> selections) {
        @Nullable ColumnBounds[] columns = new ColumnBounds[bounds.length];
        List<Conjunct> perFileConjuncts = new ArrayList<>();
        List<Conjunct> undecidedConjuncts = new ArrayList<>();
        for (Conjunct conjunct : conjuncts) {
            boolean variesByFile = false;
            for (int columnIndex : conjunct.evaluator.getUsedColumnIndexes()) {
                ColumnBounds column = columns[columnIndex];
                if (column == null) {
                    column = scanBounds.readBounds(selection.manifest(), columnIndex);
                    columns[columnIndex] = column;
                    bounds[columnIndex] = column.getManifestBounds();
                }
                variesByFile |= !(column instanceof ColumnBounds.Constant);
            }
            Outcome outcome = conjunct.evaluator.evaluateCondition(bounds);
            if (outcome == Outcome.NO_ROW) {
                return;
            } else if (outcome == Outcome.UNKNOWN) {
                (variesByFile ? perFileConjuncts : undecidedConjuncts).add(conjunct);
            }
        }
        FileSelection result = perFileConjuncts.isEmpty()
                ? selection
                : selectFiles(selection, columns, perFileConjuncts.toArray(Conjunct[]::new));
        if (result.fileCount() > 0) {
            undecidedConjuncts.forEach(conjunct -> conjunct.isSatisfied = false);
            selections.add(
                    undecidedConjuncts.isEmpty()
                            ? result
                            : new FileSelection(
                                    result.manifest(), result.fileIndexes(), result.fileCount(), _ -> false));
        }
    }

    private FileSelection selectFiles(
            FileSelection selection, @Nullable ColumnBounds[] columns, Conjunct[] testedConjuncts) {
        IntArrayList fileIndexes = new IntArrayList();
        BitSet matchingFiles = new BitSet();
        Outcome[] outcomes = new Outcome[testedConjuncts.length];
        int[] loadedFileIndexes = new int[columns.length];
        Arrays.fill(loadedFileIndexes, -1);
        for (int index = 0; index < selection.fileCount(); ) {
            if (index % BLOCK_FILE_COUNT == 0 && excludesBlock(selection, index, columns, testedConjuncts)) {
                index += BLOCK_FILE_COUNT;
                continue;
            }
            int fileIndex = selection.getFileIndex(index++);
            boolean isExcluded = false;
            for (int conjunctIndex = 0; conjunctIndex < outcomes.length && !isExcluded; conjunctIndex++) {
                BoundsEvaluator evaluator = testedConjuncts[conjunctIndex].evaluator;
                for (int columnIndex : evaluator.getUsedColumnIndexes()) {
                    if (loadedFileIndexes[columnIndex] != fileIndex) {
                        loadedFileIndexes[columnIndex] = fileIndex;
                        bounds[columnIndex] =
                                requireNonNull(columns[columnIndex]).getFileBounds(fileIndex);
                    }
                }
                outcomes[conjunctIndex] = evaluator.evaluateCondition(bounds);
                isExcluded = outcomes[conjunctIndex] == Outcome.NO_ROW;
            }
            if (!isExcluded) {
                fileIndexes.add(fileIndex);
                matchingFiles.set(fileIndex, recordOutcomes(testedConjuncts, outcomes));
            }
        }
        return new FileSelection(selection.manifest(), fileIndexes.elements(), fileIndexes.size(), matchingFiles::get);
    }

    /** Tests the selected files from firstIndex on. It declines if they are too few or too far apart to repay the test. */
    private boolean excludesBlock(
            FileSelection selection, int firstIndex, @Nullable ColumnBounds[] columns, Conjunct[] testedConjuncts) {
        if (selection.fileCount() - firstIndex < BLOCK_FILE_COUNT) {
            return false;
        }
        int firstFileIndex = selection.getFileIndex(firstIndex);
        int endFileIndex = selection.getFileIndex(firstIndex + BLOCK_FILE_COUNT - 1) + 1;
        if (endFileIndex - firstFileIndex > 4 * BLOCK_FILE_COUNT) {
            return false;
        }
        for (Conjunct conjunct : testedConjuncts) {
            for (int columnIndex : conjunct.evaluator.getUsedColumnIndexes()) {
                bounds[columnIndex] = requireNonNull(columns[columnIndex]).getBlockBounds(firstFileIndex, endFileIndex);
            }
            if (conjunct.evaluator.evaluateCondition(bounds) == Outcome.NO_ROW) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether every row of the file satisfies all testedConjuncts. */
    private static boolean recordOutcomes(Conjunct[] testedConjuncts, Outcome[] outcomes) {
        boolean isMatching = true;
        for (int index = 0; index < outcomes.length; index++) {
            testedConjuncts[index].isSatisfied &= outcomes[index] == Outcome.EVERY_ROW;
            isMatching &= outcomes[index] == Outcome.EVERY_ROW;
        }
        return isMatching;
    }
}
