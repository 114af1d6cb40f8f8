package dev.piton.consensus.jraft;

import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;

/** The service provider that replaces SOFAJRaft's Bolt transport with this module's. */
@SPI(priority = 1)
public final class RaftRpcBridge implements RaftRpcFactory {
  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new RaftRpcClient();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("RaftRequestHandler calls the node directly");
  }

  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {
    // MessageType selects the parser, so no class name is ever read from the network.
  }
}
