package dev.fermata.core.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fermata.core.admission.MemoryBudget;
import dev.fermata.core.archive.ArchiveLease;
import dev.fermata.core.control.ViewConverter;
import dev.fermata.core.port.Formats;
import dev.fermata.core.port.NodeRecords;
import dev.fermata.core.port.Timings;
import dev.fermata.core.port.timing.ControlTimings;
import dev.fermata.core.program.ProgramCache;
import dev.fermata.core.rpc.Router;
import dev.fermata.core.sandbox.CrashSuspects;
import dev.fermata.core.schema.NodeInfo;
import dev.fermata.core.schema.NodeRecord;
import dev.fermata.core.schema.Owner;
import dev.fermata.core.schema.Slowness;
import dev.fermata.core.schema.View;
import dev.fermata.core.view.CounterReplica;
import dev.fermata.core.view.Views;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state that all lanes of one process share. It is thread-safe. */
public final class NodeState {
  /** Receives the events that concern the whole process. */
  public interface Listener {
    /** Announces a new view, and so its nodes' addresses, before this node acts on it. */
    void viewChanged(View view);

    /** This node must stop. The reason is worded for an operator. */
    void refused(String why);
  }

  /** The data folder belongs to another node. */
  public static final class ForeignData extends IllegalStateException {
    ForeignData(String message) {
      super(message);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(NodeState.class);
  private static final String RECORD = "node";

  private final Settings settings;
  private final MemoryBudget memory;
  private final Timings timings;
  private final Owner self;
  private final NodeRecords records;
  private final Listener listener;
  private final ProgramCache programs;
  private final CrashSuspects suspects = new CrashSuspects();
  private final ArchiveLease archiveLease = new ArchiveLease();
  private final CounterReplica counter = new CounterReplica();
  private final Router.Shared routing;
  private final Settling settling;

  /** For each group whose copy has found no room on the disk, when that was last so. */
  private final Map<Integer, Long> lackedRoomAtMillis = new ConcurrentSkipListMap<>();

  private final Set<Integer> lanesWithoutCalls = ConcurrentHashMap.newKeySet();

  private final Set<Integer> lanesCatchingUp = ConcurrentHashMap.newKeySet();
  private final Set<Integer> lanesLackingData = ConcurrentHashMap.newKeySet();

  private volatile NodeRecord saved;
  private volatile View unsaved = View.getDefaultInstance();
  private volatile boolean inTouch;
  private volatile boolean viewCurrent;
  private volatile boolean stopping;
  final DiskUse diskUse = new DiskUse();
  final StuckLanes stuckLanes;
  private volatile Map<Integer, String> actingLeaders = Map.of();
  private volatile boolean warming;
  private volatile Survey survey = new Survey(false, 0, 0);

  /** The latest survey of this node's replicas. It is clean if all of them could serve. */
  private record Survey(boolean clean, long viewVersion, long beganAtMillis) {}

  /**
   * Reads what the node knew when it last ran.
   *
   * @param start a random number that names this start of the process
   */
  public NodeState(
      Settings settings, Timings timings, long start, NodeRecords records, Listener listener) {
    this.settings = settings;
    this.memory = new MemoryBudget(settings.budgets().heapBytes());
    this.stuckLanes = new StuckLanes(settings.lanes().count());
    this.timings = timings;
    this.self = Owner.newBuilder().setNode(settings.self().getId()).setStart(start).build();
    this.records = records;
    this.programs = new ProgramCache(settings.loader(), settings.budgets().heapBytes());
    this.listener = listener;
    this.settling = new Settling(timings.control().slowStartMillis);
    this.routing =
        new Router.Shared(timings, settings.shard().monitor(), settings.self().getMaxFormat());
    this.saved = converted(readRecord(records::read, self.getNode()), records);
    if (saved.hasView()) {
      listener.viewChanged(saved.getView());
    }
  }

  /**
   * Throws if this build must not use a data folder. It reads only the folder's records, and so can
   * be called before any database is opened.
   */
  public static void checkFormat(NodeInfo self, Function<String, byte @Nullable []> records) {
    var record = readRecord(records, self.getId());
    var view = record.getView();
    ViewConverter.whyNot(view)
        .or(() -> Formats.whyTooOld(self.getMaxFormat(), view))
        .ifPresent(
            why -> {
              throw new IllegalStateException(why);
            });
    if (record.getFilesFormat() > self.getMaxFormat()) {
      throw new IllegalStateException(
          "A later release has written files that this one cannot open. Nothing was changed. Start"
              + " the node with that release, or go back on an empty folder.");
    }
  }

  private static NodeRecord converted(NodeRecord found, NodeRecords records) {
    var view = ViewConverter.convert(found.getView());
    if (view.equals(found.getView())) {
      return found;
    }
    var record = found.toBuilder().setView(view).build();
    records.write(RECORD, record.toByteArray());
    LOG.info(
        "This folder goes from format {} to {}. Earlier releases can no longer open it",
        found.getView().getFormat(),
        view.getFormat());
    return record;
  }

  private static NodeRecord readRecord(Function<String, byte @Nullable []> records, String node) {
    var stored = records.apply(RECORD);
    if (stored == null) {
      return NodeRecord.getDefaultInstance();
    }
    try {
      var record = NodeRecord.parseFrom(stored);
      if (!record.getNode().equals(node)) {
        throw new ForeignData(
            ("This data folder belongs to node %s of cluster %s, not to node %s. Nothing was"
                    + " changed. Start the node under that id, or give it an empty folder.")
                .formatted(record.getNode(), record.getView().getCluster(), node));
      }
      return record;
    } catch (InvalidProtocolBufferException e) {
      LOG.warn("The saved view is damaged, so this node will ask its seeds for one.", e);
      return NodeRecord.getDefaultInstance();
    }
  }

  /** The newest view that the node has saved; one with no groups until it has joined. */
  public View view() {
    return saved.getView();
  }

  /**
   * The saved view, or a newer one that is still being saved. Routers may use the newer one, so
   * that a node with a slow disk learns without delay that it must give up its leads.
   */
  public View newestView() {
    var view = view();
    var newer = unsaved;
    return Views.isBootstrapped(view) && newer.getVersion() > view.getVersion() ? newer : view;
  }

  /** Why this node is set aside as slow, or the default instance if it is not. */
  public Slowness slowness() {
    return Views.node(newestView(), self.getNode()).orElse(NodeInfo.getDefaultInstance()).getSlow();
  }

  void setUnsaved(View view) {
    unsaved = view;
  }

  public Router.Shared routing() {
    return routing;
  }

  public CounterReplica counter() {
    return counter;
  }

  /** The groups that once had a replica here, and have none by the saved view. */
  List<Integer> groupsLeft() {
    return saved.getLeftList();
  }

  /** Whether this node has replicas on its disk, but no record of the cluster that they are of. */
  boolean hasLostItsView() {
    return !Views.isBootstrapped(view()) && records.foundReplicas();
  }

  /** Whether any view that this data folder has held lists this node. */
  boolean wasMember() {
    return saved.getWasMember() || Views.node(view(), self.getNode()).isPresent();
  }

  /** The start id of the first process that saved a view in this data folder, or will. */
  long disk() {
    long first = saved.getDisk();
    return first == 0 ? self.getStart() : first;
  }

  public Settings settings() {
    return settings;
  }

  public MemoryBudget memory() {
    return memory;
  }

  public Owner self() {
    return self;
  }

  public ArchiveLease archiveLease() {
    return archiveLease;
  }

  public CrashSuspects suspects() {
    return suspects;
  }

  public ProgramCache programs() {
    return programs;
  }

  /** Blocks until the view is durable. */
  NodeRecord save(View newer) {
    var node = self.getNode();
    var left = new TreeSet<>(groupsLeft());
    left.addAll(Views.groupsOn(view(), node));
    Views.groupsOn(newer, node).forEach(left::remove);
    var record =
        NodeRecord.newBuilder()
            .setNode(node)
            .setView(newer)
            .addAllLeft(left)
            .setWasMember(wasMember())
            .setDisk(disk())
            .build();
    records.write(RECORD, record.toByteArray());
    return record;
  }

  NodeRecords records() {
    return records;
  }

  void adopt(NodeRecord record) {
    listener.viewChanged(record.getView());
    saved = record;
  }

  void refuse(String why) {
    listener.refused(why);
  }

  /** Whether the control group's leader has lately answered a heartbeat. */
  boolean isInTouch() {
    return inTouch;
  }

  void onSurvey(boolean clean, long viewVersion, long beganAtMillis) {
    survey = new Survey(clean, viewVersion, beganAtMillis);
  }

  /** Whether all replicas that this view gives the node could serve a moment ago. */
  boolean hasCleanSurvey(long viewVersion, long nowMillis) {
    var latest = survey;
    return latest.clean
        && latest.viewVersion == viewVersion
        && nowMillis - latest.beganAtMillis < timings.request().surveyReuseMillis;
  }

  void setInTouch(boolean inTouch) {
    this.inTouch = inTouch;
  }

  /**
   * Whether heartbeats have been answered for so long that the view would show any node's failure.
   */
  public boolean isViewCurrent() {
    return viewCurrent;
  }

  void setViewCurrent(boolean viewCurrent) {
    this.viewCurrent = viewCurrent;
  }

  /** The address of another machine that the view shows as up under this node's id. */
  Optional<String> duplicateNodeAddress() {
    return Views.node(view(), self.getNode())
        .filter(node -> node.getUp() && !node.getPeer().equals(settings.self().getPeer()))
        .map(NodeInfo::getPeer);
  }

  public boolean isWarming() {
    return warming;
  }

  /**
   * Marks the JIT warm-up, during which the node answers, but is not ready and is handed no leads.
   */
  public void setWarming(boolean warming) {
    this.warming = warming;
  }

  void noteLackOfData(int lane, boolean lacksData) {
    if (lacksData) {
      lanesLackingData.add(lane);
    } else {
      lanesLackingData.remove(lane);
    }
  }

  /** Whether one of this node's voting replicas cannot stand in for another. */
  boolean lacksData() {
    return !lanesLackingData.isEmpty();
  }

  void noteCatchingUp(int lane, boolean isCatchingUp) {
    if (isCatchingUp) {
      lanesCatchingUp.add(lane);
    } else {
      lanesCatchingUp.remove(lane);
    }
  }

  /**
   * Whether the node is still busy with its start. Its lanes lag then, which is no sign of a slow
   * machine, and it should get no work from others.
   */
  boolean isStarting() {
    return warming || !lanesCatchingUp.isEmpty();
  }

  /** Notes whether the replica of this group waits for room on the disk. */
  void noteRoom(int group, boolean lacksRoom, long nowMillis) {
    if (lacksRoom) {
      lackedRoomAtMillis.put(group, nowMillis);
    } else {
      lackedRoomAtMillis.remove(group);
    }
  }

  /**
   * The groups whose copies find no room here. One that has moved away stays listed for a while, or
   * it would be sent straight back.
   */
  List<Integer> groupsWithoutRoom(long nowMillis) {
    lackedRoomAtMillis
        .values()
        .removeIf(at -> nowMillis - at > ControlTimings.AVOID_FULL_DISK_MILLIS);
    return List.copyOf(lackedRoomAtMillis.keySet());
  }

  void setActingLeaders(Map<Integer, String> byGroup) {
    actingLeaders = byGroup;
  }

  void observeSettling(long nowMillis) {
    settling.observe(newestView(), actingLeaders, inTouch, nowMillis);
  }

  List<String> whyNotSettled(long nowMillis) {
    return settling.whyNot(nowMillis);
  }

  /** Who leads a group, as far as the last heartbeat has told, or "". */
  String presumedLeader(View view, int group) {
    return actingLeaders.getOrDefault(group, view.getGroups(group).getPreferredLeader());
  }

  public void noteCallsEnded(int lane, boolean ended) {
    if (ended) {
      lanesWithoutCalls.add(lane);
    } else {
      lanesWithoutCalls.remove(lane);
    }
  }

  /** Whether this node is retired, and switching it off would lose no outside call. */
  boolean hasEndedItsCalls() {
    return lanesWithoutCalls.size() == settings.lanes().count()
        && Views.isRetired(view(), self.getNode());
  }

  public boolean isStopping() {
    return stopping;
  }

  void beginStopping() {
    stopping = true;
  }
}
