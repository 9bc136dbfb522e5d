package dev.fermata.core.control;

import static dev.fermata.core.port.Invariants.invariant;

import dev.fermata.core.port.Log;
import dev.fermata.core.port.Loop;
import dev.fermata.core.port.StateMachine;
import dev.fermata.core.port.Store;
import dev.fermata.core.port.Stored;
import dev.fermata.core.rpc.Groups;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.schema.ControlCommand;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.Views;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the control group. Its whole state is the view, and each command is the next
 * view, so followers decide nothing and the planner can change without changing the log's meaning.
 */
public final class Control implements StateMachine<ControlCommand, View> {
  private static final byte[] VIEW = {0};

  private final Log<ControlCommand, View> log;
  private final Store store;
  private final Router router;
  private final Loop loop;
  private final long rebuildAfterMillis;
  private View view;
  private @Nullable ControlLeader leader;

  public Control(
      Log<ControlCommand, View> log,
      Store store,
      Router router,
      Loop loop,
      long rebuildAfterMillis) {
    this.log = log;
    this.store = store;
    this.router = router;
    this.loop = loop;
    this.rebuildAfterMillis = rebuildAfterMillis;
    this.view = read(store);
  }

  private static View read(Store store) {
    var stored = store.get(VIEW);
    return stored == null
        ? View.getDefaultInstance()
        : ViewConverter.convert(Stored.parse(View.parser(), stored));
  }

  @Override
  public View apply(ControlCommand command) {
    if (!command.hasNext()) {
      return view;
    }
    var next = ViewConverter.convert(command.getNext());
    invariant(
        next.getVersion() == Math.max(view.getVersion(), Views.INITIAL_VERSION) + 1,
        "view %s cannot follow view %s",
        next.getVersion(),
        view.getVersion());
    view = next;
    store.put(VIEW, view.toByteArray());
    return view;
  }

  @Override
  public void save() {}

  @Override
  public void lead(long term) {
    // Until the first entry, the view is the initial one, which every node was given at bootstrap.
    var current = Views.isBootstrapped(view) ? view : router.view();
    leader = new ControlLeader(log, current, loop, rebuildAfterMillis);
    router.host(Groups.CONTROL, leader);
  }

  @Override
  public void follow() {
    router.unhost(Groups.CONTROL);
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }
}
