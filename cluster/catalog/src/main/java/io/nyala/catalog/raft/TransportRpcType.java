package io.nyala.catalog.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.ServerFactory;

/** Plugs RaftLink into Ratis, which instantiates this class by name. */
public final class TransportRpcType implements RpcType {
    static final String FACTORY_PARAMETER = "nyala.raft.factory";

    @Override
    public String name() {
        return TransportRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(FACTORY_PARAMETER, ServerFactory.class);
    }
}
