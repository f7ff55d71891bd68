package io.nyala.testing.simulation.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.testing.simulation.SimulatedNetwork;
import io.nyala.testing.simulation.SimulatedTransport;
import io.nyala.testing.simulation.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdleConnectionTest {
    private static final int MESSAGE_TYPE = 99;

    private final Simulator simulator = new Simulator(0);
    private final SimulatedNetwork network = new SimulatedNetwork(simulator);
    private final SimulatedTransport client = network.startProcess("client");

    @Test
    void onlyAnUnusedBulkConnectionIsClosed() {
        List<Connection> connections = openConnections(Lane.BULK, 4);
        Registration watch = connections.get(1).watch();
        for (int minute = 0; minute < 5; minute++) {
            connections.get(2).send(MESSAGE_TYPE, Unpooled.EMPTY_BUFFER);
            getConnection(Lane.BULK, 3);
            simulator.runFor(Duration.ofMinutes(1));
        }
        assertThat(connections).map(Connection::isOpen).containsExactly(false, true, true, true);
        assertThat(getConnection(Lane.BULK, 0).isOpen()).isTrue();

        watch.close();
        simulator.runFor(Duration.ofMinutes(3));
        assertThat(connections).noneMatch(Connection::isOpen);
    }

    @Test
    void dataConnectionsAreClosedOnlyAboveTheLimitAndControlConnectionsNever() {
        int limit = Lane.DATA.getMaxIdleConnectionCount();
        List<Connection> connections = openConnections(Lane.DATA, limit + 10);
        Connection controlConnection = getConnection(Lane.CONTROL, 0);
        simulator.runFor(Duration.ofMinutes(10));
        assertThat(connections).filteredOn(Connection::isOpen).hasSize(limit);
        assertThat(controlConnection.isOpen()).isTrue();
    }

    @Test
    void pauseOfTheProcessIsNoIdleTime() {
        Connection connection = openConnections(Lane.BULK, 1).getFirst();
        client.pauseProcess();
        simulator.runFor(Duration.ofHours(1));
        client.resumeProcess();
        simulator.runFor(Duration.ofMinutes(1));
        assertThat(connection.isOpen()).isTrue();
    }

    private List<Connection> openConnections(Lane lane, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    network.startProcess("server-" + index).registerHandler(MESSAGE_TYPE, _ -> {});
                    return getConnection(lane, index);
                })
                .toList();
    }

    private Connection getConnection(Lane lane, int serverIndex) {
        return client.getConnection(SimulatedNetwork.getAddress("server-" + serverIndex), lane);
    }
}
