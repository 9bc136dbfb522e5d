package dev.fermata.core.view;

import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.PendingRequest;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ControlRequest;
import dev.fermata.core.schema.ControlResponse;
import dev.fermata.core.schema.Request;
import java.util.function.Consumer;

/** Requests to the control group's leader. */
public final class ControlRequests {
  private ControlRequests() {}

  /** Sends a request until it is answered. A newer view in the answer reaches the router first. */
  public static PendingRequest control(
      Router router, ControlRequest.Builder request, Consumer<ControlResponse> answered) {
    long holdMillis = request.hasHeartbeat() ? router.timings().control().heartbeatMillis : 0;
    return router.ask(
        Groups.CONTROL,
        Request.newBuilder().setControl(request).build(),
        holdMillis,
        response -> {
          var view = response.getControl().getView();
          if (view.getVersion() > router.view().getVersion()) {
            router.see(view);
          }
          answered.accept(response.getControl());
        });
  }

  /** Calls back once the router's view is at least as new as the cluster's was at this call. */
  public static PendingRequest refresh(Router router, Runnable then) {
    var request = ControlRequest.newBuilder().setRefresh(router.view().getVersion());
    return control(router, request, _ -> then.run());
  }
}
