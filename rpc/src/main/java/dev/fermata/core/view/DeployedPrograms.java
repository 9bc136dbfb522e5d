package dev.fermata.core.view;

import com.google.protobuf.ByteString;
import dev.fermata.core.schema.Ramp;
import dev.fermata.core.schema.Start;
import dev.fermata.core.schema.ViewOrBuilder;
import dev.fermata.core.tuple.Digests;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The programs that a view names. Each workflow type has a default one, and may have a {@link Ramp}
 * that gives a share of its new workflows to another. See journal/patches.md.
 */
public final class DeployedPrograms {
  public static final int ALL = 100;

  private DeployedPrograms() {}

  /** In the order of their types, the default ones first. */
  public static SequencedSet<ByteString> in(ViewOrBuilder view) {
    var programs = new LinkedHashSet<>(new TreeMap<>(view.getTypesMap()).values());
    new TreeMap<>(view.getRampsMap()).values().forEach(it -> programs.add(it.getProgram()));
    return programs;
  }

  public static boolean includes(ViewOrBuilder view, ByteString program) {
    return view.getTypesMap().containsValue(program)
        || view.getRampsMap().values().stream().anyMatch(it -> it.getProgram().equals(program));
  }

  /**
   * The program on which this workflow begins, or null if its type is unknown. The id decides, so
   * every node chooses alike, and a larger share keeps the ids that a smaller one had.
   *
   * @param workflow empty for the default program
   */
  public static @Nullable ByteString forStart(ViewOrBuilder view, String type, String workflow) {
    var ramp = view.getRampsMap().get(type);
    return ramp != null && !workflow.isEmpty() && lotOf(workflow, ramp) < ramp.getPercent()
        ? ramp.getProgram()
        : view.getTypesMap().get(type);
  }

  /**
   * The same for a child, whose start has its parent's program. That of a ramp's workflow stays
   * with it while the ramp has a share. So a successor gets no new lot, or every line would end up
   * on the ramp.
   */
  public static @Nullable ByteString forChild(ViewOrBuilder view, Start child) {
    var type = child.getType();
    var ramp = view.getRampsMap().get(type);
    return ramp != null && ramp.getPercent() > 0 && ramp.getProgram().equals(child.getProgram())
        ? child.getProgram()
        : forStart(view, type, child.getFirstAncestorsOrDefault(type, child.getWorkflow()));
  }

  /** Each program draws anew, so that the same ids are not the first to meet every change. */
  private static int lotOf(String workflow, Ramp ramp) {
    var digest = Digests.sha256(ramp.getProgram().concat(ByteString.copyFromUtf8(workflow)));
    return Math.floorMod(digest.asReadOnlyByteBuffer().getLong(), ALL);
  }
}
