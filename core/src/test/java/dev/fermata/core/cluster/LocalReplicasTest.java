package dev.fermata.core.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.fermata.core.port.Log;
import dev.fermata.core.port.Logs;
import dev.fermata.core.port.Network;
import dev.fermata.core.port.NodeRecords;
import dev.fermata.core.rpc.Lanes;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.View;
import dev.fermata.core.space.leader.VirtualLoop;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalReplicasTest {
  /** Another thread adopts the first view, and can do so just after a lane has looked for one. */
  @Test
  void aFirstViewThatTheRouterHasJustMissedDoesNoHarm() {
    var self = NodeInfo.newBuilder().setId("n1").build();
    var loop = new VirtualLoop(1);
    var node =
        new NodeState(
            Settings.of(self, List.of(), Lanes.ONE),
            loop.timings(),
            1,
            idle(NodeRecords.class),
            idle(NodeState.Listener.class));
    var router = new Router(node.self(), Lanes.ONE, 0, loop, idle(Network.class));
    var replicas =
        new LocalReplicas(node, 0, loop, null, router, idle(Logs.class), null, null, null, null);
    var view = View.newBuilder().setVersion(1).addNodes(self);
    view.addGroupsBuilder().addReplicas("n1");
    view.addGroupsBuilder().addReplicas("n1");

    replicas.follow(view.build());

    assertThatCode(replicas::tick).doesNotThrowAnyException();
  }

  /** One that does nothing, and answers with null, false or an idle log. */
  private static <T> T idle(Class<T> port) {
    return port.cast(
        Proxy.newProxyInstance(
            port.getClassLoader(),
            new Class<?>[] {port},
            (_, method, _) -> {
              var type = method.getReturnType();
              return type == Log.class ? idle(Log.class) : type == boolean.class ? false : null;
            }));
  }
}
