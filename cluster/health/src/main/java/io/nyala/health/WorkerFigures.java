package io.nyala.health;

import com.google.protobuf.ByteString;
import io.nyala.health.proto.MemberList;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.Registration;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** The loads and calibrations that the health service last published, one code per worker. Confined to the control loop. */
final class WorkerFigures {
    /** Two digests of the service, and a margin. A pause of the service closes its connection only later. */
    static final Duration LOAD_LIFETIME = Duration.ofMillis(2500);

    /** The interval of reports and digests for a load that is urgent. See journal/load-oscillation.md. */
    static final Duration URGENT_LOAD_INTERVAL = Duration.ofMillis(250);

    private static final int MIN_URGENT_LOAD = 100;
    private static final int MIN_URGENT_WORKER_COUNT = 16;

    /** The traffic of digests grows with the square of the workers. */
    private static final int MAX_URGENT_WORKER_COUNT = 400;

    private final ControlLoop controlLoop;
    private final Runnable expiryListener;
    private ByteString loadCodes = ByteString.EMPTY;
    private ByteString calibrationCodes = ByteString.EMPTY;
    private MembershipView view = new MembershipView(List.of());
    private ByteString appliedLoadCodes = ByteString.EMPTY;
    private ByteString appliedCalibrationCodes = ByteString.EMPTY;

    /** For each code, the index of its worker in view. */
    private int[] viewIndexes = new int[0];

    private Registration loadExpiry = () -> {};

    WorkerFigures(ControlLoop controlLoop, Runnable expiryListener) {
        this.controlLoop = controlLoop;
        this.expiryListener = expiryListener;
    }

    /** Whether queries queue on a worker with load, and so many coordinators add to its queue that it changes within a second. */
    static boolean isUrgentLoad(int load, int workerCount) {
        return load >= MIN_URGENT_LOAD
                && workerCount >= MIN_URGENT_WORKER_COUNT
                && workerCount <= MAX_URGENT_WORKER_COUNT;
    }

    void applyMemberList(MemberList list) {
        if (!list.getLoadCodes().isEmpty()) {
            loadCodes = list.getLoadCodes();
            loadExpiry.close();
            loadExpiry = controlLoop.schedule(LOAD_LIFETIME, () -> {
                loadCodes = ByteString.EMPTY;
                expiryListener.run();
            });
        }
        if (!list.getCalibrationCodes().isEmpty()) {
            calibrationCodes = list.getCalibrationCodes();
        }
    }

    /**
     * Sets the view to which getView adds the figures.
     *
     * @param publishedNames the workers of the service's list, in name order. All are in newBaseView
     */
    void setBaseView(MembershipView newBaseView, Collection<String> publishedNames) {
        view = newBaseView;
        appliedLoadCodes = ByteString.EMPTY;
        appliedCalibrationCodes = ByteString.EMPTY;
        viewIndexes = new int[publishedNames.size()];
        int codeIndex = 0;
        int viewIndex = 0;
        for (String name : publishedNames) {
            while (!view.getWorkers().get(viewIndex).name().equals(name)) {
                viewIndex++;
            }
            viewIndexes[codeIndex++] = viewIndex++;
        }
    }

    /** Shares all that has not changed with the previous result, since every worker calls this every second. */
    MembershipView getView() {
        if (!loadCodes.equals(appliedLoadCodes)) {
            view = view.withLoads(decodeFigures(loadCodes));
            appliedLoadCodes = loadCodes;
        }
        if (!calibrationCodes.equals(appliedCalibrationCodes)) {
            view = view.withCalibrations(decodeFigures(calibrationCodes));
            appliedCalibrationCodes = calibrationCodes;
        }
        return view;
    }

    private int[] decodeFigures(ByteString codes) {
        int[] figures = new int[view.getWorkers().size()];
        if (codes.size() == viewIndexes.length) {
            for (int index = 0; index < viewIndexes.length; index++) {
                figures[viewIndexes[index]] = Members.decodeLoad(codes.byteAt(index));
            }
        }
        return figures;
    }
}
