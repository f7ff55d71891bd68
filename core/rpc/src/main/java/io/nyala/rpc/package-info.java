/**
 * Authenticated messages and requests between nodes. RpcTransport is the interface, which Netty and the simulation
 * implement. Each Lane has its own connections, so that control messages never wait behind rows.
 */
package io.nyala.rpc;
