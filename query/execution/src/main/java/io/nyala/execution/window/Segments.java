package io.nyala.execution.window;

/** A division of rows into runs of adjacent rows, which are numbered from 0. */
interface Segments {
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
        return new Segments() {
            @Override
            public int getId(int row) {
                return ids[row];
            }

            @Override
            public int getFirstRow(int id) {
                return starts[id];
            }
        };
    }

    /** Returns the run of row. */
    int getId(int row);

    /** Returns the first row of a run, or the row count for the id after the last. */
    int getFirstRow(int id);

    default int getStart(int row) {
        return getFirstRow(getId(row));
    }

    default int getEnd(int row) {
        return getFirstRow(getId(row) + 1);
    }
}
