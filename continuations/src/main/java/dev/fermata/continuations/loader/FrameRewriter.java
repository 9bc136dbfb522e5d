package dev.fermata.continuations.loader;

import static dev.fermata.continuations.loader.Code.call;
import static dev.fermata.continuations.loader.Code.list;
import static dev.fermata.continuations.loader.Code.zero;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;

import dev.fermata.continuations.loader.Code.Slot;
import dev.fermata.continuations.runtime.Frames;
import dev.fermata.continuations.runtime.Location;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * Makes one method resumable. Each <em>site</em>, a call that may lead to a wait, becomes:
 *
 * <pre>
 *   move the operand stack into temporaries, and load it again
 *   make the call
 *   if (frames.unwinding) { push the live slots and the site's number; return; }
 * </pre>
 *
 * and the method begins with {@code if (frames.resuming)}: pop the number and the slots, and jump
 * to that site. There a call within the program is made again, to rebuild the next frame, while a
 * call of the host is replaced by its result.
 */
final class FrameRewriter {
  private final ClassNode owner;
  private final MethodNode method;
  private final InsnList code;
  private final WaitAnalysis waits;
  private final List<Location> waitLocations;
  private final Slot frames;
  private final Slot resumable;
  final FrameLayout layout;

  /**
   * @param frames the local in which the {@link Meter} will put the thread's frames
   * @param waitLocations the program's calls of the host, to which this method's are added
   */
  FrameRewriter(
      ClassNode owner,
      MethodNode method,
      Slot frames,
      WaitAnalysis waits,
      List<Location> waitLocations)
      throws AnalyzerException {
    this.owner = owner;
    this.method = method;
    this.frames = frames;
    this.waits = waits;
    this.waitLocations = waitLocations;
    code = method.instructions;
    resumable = new Slot(method.maxLocals++, Type.INT_TYPE);
    layout = new FrameLayout(owner.name, method, method.maxLocals);
  }

  void rewrite(List<MethodInsnNode> sites, boolean allLocals) {
    delayAllocations(sites);
    var restores = new LabelNode[sites.size()];
    for (int i = 0; i < restores.length; i++) {
      restores[i] = rewriteSite(i, sites.get(i), allLocals);
    }
    var start = new LabelNode();
    code.insert(
        list(
            frames.load(),
            (method.access & ACC_STATIC) != 0
                ? new InsnNode(ACONST_NULL)
                : new VarInsnNode(ALOAD, 0),
            new LdcInsnNode(method.name + method.desc),
            call(Frames.class, "wasAnnounced", Object.class, String.class),
            resumable.store(),
            frames.load(),
            flag("resuming"),
            new JumpInsnNode(IFEQ, start),
            frames.load(),
            call(Frames.class, "popInt"),
            new TableSwitchInsnNode(0, restores.length - 1, restores[0], restores),
            start));
  }

  /** Returns the label of the code that restores the site. */
  private LabelNode rewriteSite(int number, MethodInsnNode site, boolean allLocals) {
    List<Slot> operands = layout.operandsAt(site);
    int firstArgument = operands.size() - Type.getArgumentCount(site.desc);
    boolean hasReceiver = site.getOpcode() != INVOKESTATIC;
    boolean isWait = waits.isWait(site);
    List<Slot> kept =
        operands.subList(0, isWait && hasReceiver ? firstArgument - 1 : firstArgument);
    List<Slot> saved = new ArrayList<>(kept);
    saved.addAll(allLocals ? layout.allLocalsAt(site) : layout.liveLocalsAt(site));

    var save = new LabelNode();
    var resume = new LabelNode();
    var restore = new LabelNode();
    operands.reversed().forEach(slot -> code.insertBefore(site, slot.store()));
    if (isWait) {
      surroundWait(site, operands, kept, save, resume);
    } else {
      var receiver = hasReceiver ? kept.getLast().load() : new InsnNode(ACONST_NULL);
      surroundCall(site, operands, receiver, save, resume);
    }

    // These go after the method's last instruction, outside every try block.
    code.add(save);
    saved.forEach(this::push);
    Type result = Type.getReturnType(method.desc);
    code.add(
        list(frames.load(), new LdcInsnNode(number), call(Frames.class, "pushSite", int.class)));
    code.add(list(zero(result), new InsnNode(result.getOpcode(IRETURN))));

    code.add(restore);
    saved.reversed().forEach(this::pop);
    // The callee restores its own parameters, so zeros will do.
    for (Slot argument : operands.subList(kept.size(), operands.size())) {
      code.add(list(zero(argument.type()), argument.store()));
    }
    code.add(new JumpInsnNode(GOTO, resume));
    return restore;
  }

  private void surroundCall(
      MethodInsnNode site,
      List<Slot> operands,
      AbstractInsnNode receiver,
      LabelNode save,
      LabelNode resume) {
    code.insertBefore(site, resume);
    operands.forEach(slot -> code.insertBefore(site, slot.load()));
    code.insertBefore(
        site,
        list(
            frames.load(),
            resumable.load(),
            receiver,
            new LdcInsnNode(site.name + site.desc),
            call(Frames.class, "announce", boolean.class, Object.class, String.class)));
    code.insert(site, list(frames.load(), flag("unwinding"), new JumpInsnNode(IFNE, save)));
  }

  private void surroundWait(
      MethodInsnNode site, List<Slot> operands, List<Slot> kept, LabelNode save, LabelNode resume) {
    operands.forEach(slot -> code.insertBefore(site, slot.load()));
    code.insertBefore(
        site,
        list(frames.load(), resumable.load(), call(Frames.class, "beforeWait", boolean.class)));

    var done = new LabelNode();
    InsnList after =
        list(
            frames.load(),
            new LdcInsnNode(waitLocations.size()),
            call(Frames.class, "afterWait", int.class),
            new JumpInsnNode(IFNE, save),
            new JumpInsnNode(GOTO, done),
            resume);
    waitLocations.add(Code.locationOf(owner, site));
    // This goes beside the call, so that an exception thrown on resuming reaches the same handlers.
    kept.forEach(slot -> after.add(slot.load()));
    after.add(list(frames.load(), call(Frames.class, "land")));
    Type result = Type.getReturnType(site.desc);
    after.add(
        result.getSort() == Type.VOID
            ? list(new InsnNode(POP))
            : Code.generate(c -> c.unbox(result)));
    after.add(done);
    code.insert(site, after);
  }

  private void push(Slot slot) {
    if (!slot.type().equals(FrameLayout.NOTHING)) {
      code.add(
          list(frames.load(), slot.load(), call(Frames.class, "push", Code.erased(slot.type()))));
    }
  }

  private void pop(Slot slot) {
    Type type = slot.type();
    if (type.equals(FrameLayout.NOTHING)) {
      code.add(zero(type));
    } else if (Code.isReference(type)) {
      code.add(
          list(
              frames.load(),
              call(Frames.class, "popReference"),
              new TypeInsnNode(CHECKCAST, type.getInternalName())));
    } else {
      String name = type.getClassName();
      String popper = "pop" + Character.toUpperCase(name.charAt(0)) + name.substring(1);
      code.add(list(frames.load(), call(Frames.class, popper)));
    }
    code.add(slot.store());
  }

  /**
   * Moves allocations past waits. In {@code new Order(flow.take())} an unconstructed object would
   * exist during the wait, and could not be saved. So null takes its place until the constructor
   * runs.
   */
  private void delayAllocations(List<MethodInsnNode> sites) {
    Set<AbstractInsnNode> delayed = new HashSet<>();
    sites.forEach(site -> delayed.addAll(layout.unconstructedAt(site)));
    for (var instruction : code.toArray()) {
      if (instruction instanceof MethodInsnNode init
          && init.name.equals("<init>")
          && delayed.contains(layout.allocationOf(init))) {
        allocateJustBefore(init);
      }
    }
    delayed.forEach(allocation -> code.set(allocation, new InsnNode(ACONST_NULL)));
  }

  /** Makes the object, and puts it in every operand and local in which null has stood for it. */
  private void allocateJustBefore(MethodInsnNode init) {
    List<Slot> operands = layout.operandsAt(init);
    operands.reversed().forEach(slot -> code.insertBefore(init, slot.store()));
    code.insertBefore(init, new TypeInsnNode(NEW, init.owner));
    for (Slot copy : layout.slotsOfTheObjectOf(init)) {
      code.insertBefore(init, list(new InsnNode(DUP), copy.store()));
    }
    code.insertBefore(init, new InsnNode(POP));
    operands.forEach(slot -> code.insertBefore(init, slot.load()));
  }

  private static FieldInsnNode flag(String name) {
    return new FieldInsnNode(GETFIELD, Type.getInternalName(Frames.class), name, "Z");
  }
}
