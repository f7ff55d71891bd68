package io.nyala.execution.window;

/**
 * A division of rows into runs of adjacent rows.
 *
 * @param ids the run of each row
 * @param starts the first row of each run, followed by the row count
 */
record Segments(int[] ids, int[] starts) {
    /** Starts a run at row 0 and wherever startsRun is set. */
    static Segments of(boolean[] startsRun) {
        int[] ids = new int[startsRun.length];
        int lastId = 0;
        for (int row = 1; row < ids.length; row++) {
            lastId += startsRun[row] ? 1 : 0;
            ids[row] = lastId;
        }
        int[] starts = new int[lastId + 2];
        for (int row = 0; row < ids.length; row++) {
            starts[ids[row] + 1] = row + 1;
        }
        return new Segments(ids, starts);
    }

    int getStart(int row) {
        return starts[ids[row]];
    }

    int getEnd(int row) {
        return starts[ids[row] + 1];
    }
}
