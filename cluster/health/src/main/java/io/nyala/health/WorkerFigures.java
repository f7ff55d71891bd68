package io.nyala.health;

import com.google.protobuf.ByteString;
import io.nyala.health.proto.MemberList;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.Registration;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The loads and calibrations that the health service last published, one code per worker. Confined to the control loop. */
final class WorkerFigures {
    /** Two digests of the service, and a margin. A pause of the service closes its connection only later. */
    static final Duration LOAD_LIFETIME = Duration.ofMillis(2500);

    private final ControlLoop controlLoop;
    private final Runnable expiryListener;
    private ByteString loadCodes = ByteString.EMPTY;
    private ByteString calibrationCodes = ByteString.EMPTY;
    private Registration loadExpiry = () -> {};

    WorkerFigures(ControlLoop controlLoop, Runnable expiryListener) {
        this.controlLoop = controlLoop;
        this.expiryListener = expiryListener;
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

    /** @param names the workers in the order of the service's list */
    Map<String, Integer> decodeLoads(Collection<String> names) {
        return decodeFigures(loadCodes, names);
    }

    Map<String, Integer> decodeCalibrations(Collection<String> names) {
        return decodeFigures(calibrationCodes, names);
    }

    private static Map<String, Integer> decodeFigures(ByteString codes, Collection<String> names) {
        Map<String, Integer> figures = HashMap.newHashMap(names.size());
        if (codes.size() == names.size()) {
            for (String name : names) {
                figures.put(name, Members.decodeLoad(codes.byteAt(figures.size())));
            }
        }
        return figures;
    }
}
