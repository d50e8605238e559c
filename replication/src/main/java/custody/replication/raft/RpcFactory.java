package custody.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;

/** Replaces Bolt. JRaft finds this class through its service loader. */
@SPI(priority = 10)
public final class RpcFactory implements RaftRpcFactory {
  /** The factory is JVM-wide, so a client learns from its node's options whose it is. */
  static final class Options extends NodeOptions {
    final Calls calls;

    Options(Calls calls) {
      this.calls = calls;
    }
  }

  @Override
  public void registerProtobufSerializer(String className, Object... args) {}

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("the host serves Raft's messages");
  }

  private static final class Client implements RpcClient {
    @SuppressWarnings("NullAway.Init")
    private Calls calls;

    @Override
    public boolean init(RpcOptions options) {
      calls = ((Options) options).calls;
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public boolean checkConnection(Endpoint endpoint) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup group) {}

    @Override
    public Object invokeSync(Endpoint to, Object request, InvokeContext context, long timeoutMs)
        throws RemotingException {
      throw new RemotingException("only asynchronous calls are carried");
    }

    @Override
    public void invokeAsync(
        Endpoint to, Object request, InvokeContext context, InvokeCallback done, long timeoutMs) {
      calls.call(Peers.member(to), (Message) request, done, timeoutMs);
    }
  }
}
