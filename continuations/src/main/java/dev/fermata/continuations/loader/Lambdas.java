package dev.fermata.continuations.loader;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.H_NEWINVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import java.io.Serializable;
import java.lang.invoke.LambdaMetafactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Turns a lambda or a method reference into an ordinary class with a name and final fields, which
 * the other passes and the codec then treat like any other. The JDK's own would be hidden classes.
 */
final class Lambdas {
  /** The static method of a lambda's class that makes an instance. */
  static final String FACTORY = "$new";

  private final ClassNode lambda = new ClassNode();
  private final InvokeDynamicInsnNode site;
  private final Type self;
  private final Type[] captured;
  private final Handle target;
  private final int line;

  private Lambdas(ClassNode owner, InvokeDynamicInsnNode site, int number) {
    this.site = site;
    self = Type.getObjectType(owner.name + "$$Lambda" + number);
    captured = Type.getArgumentTypes(site.desc);
    target = (Handle) site.bsmArgs[1];
    line = Code.locationOf(owner, site).line();
    lambda.visit(
        owner.version,
        ACC_FINAL | ACC_SYNTHETIC,
        self.getInternalName(),
        null,
        Code.OBJECT.getInternalName(),
        new String[] {Type.getReturnType(site.desc).getInternalName()});
    lambda.sourceFile = owner.sourceFile;
    // As a nestmate it may call the private method that javac made of the lambda's body.
    lambda.nestHostClass = requireNonNullElse(owner.nestHostClass, owner.name);
  }

  /** Replaces the lambdas of {@code owner}, and adds their classes to those known. */
  static void desugar(KnownClasses known, ClassNode owner) {
    owner.methods.removeIf(method -> method.name.equals("$deserializeLambda$"));
    int count = 0;
    for (MethodNode method : owner.methods) {
      for (var instruction : method.instructions.toArray()) {
        if (instruction instanceof InvokeDynamicInsnNode site
            && site.bsm.getOwner().equals(Type.getInternalName(LambdaMetafactory.class))) {
          ClassNode lambda = new Lambdas(owner, site, count++).build();
          known.own.put(lambda.name, lambda);
          // If the nest's host is missing, the rule checker reports that later.
          known.own.getOrDefault(lambda.nestHostClass, owner).visitNestMember(lambda.name);
          method.instructions.set(
              site, new MethodInsnNode(INVOKESTATIC, lambda.name, FACTORY, site.desc));
        }
      }
    }
  }

  private ClassNode build() {
    addConstruction();
    addFunction((Type) site.bsmArgs[0]);
    if (site.bsmArgs.length > 3
        && ((int) site.bsmArgs[3] & LambdaMetafactory.FLAG_SERIALIZABLE) != 0) {
      implement(Type.getType(Serializable.class));
    }
    // What altMetafactory adds: counts and flags, marker interfaces, and the types of bridges.
    for (Object extra : Arrays.copyOfRange(site.bsmArgs, 3, site.bsmArgs.length)) {
      if (extra instanceof Type bridge && bridge.getSort() == Type.METHOD) {
        addFunction(bridge);
      } else if (extra instanceof Type marker) {
        implement(marker);
      }
    }
    if (!target.getName().startsWith("lambda$")) {
      var toString = begin(ACC_PUBLIC, Method.getMethod("String toString()"));
      toString.push(Code.readable(target.getOwner()) + "::" + target.getName());
      end(toString);
    }
    return lambda;
  }

  private void implement(Type type) {
    if (!lambda.interfaces.contains(type.getInternalName())) {
      lambda.interfaces.add(type.getInternalName());
    }
  }

  private void addConstruction() {
    var constructor = new Method("<init>", Type.VOID_TYPE, captured);
    var init = begin(0, constructor);
    init.loadThis();
    init.invokeConstructor(Code.OBJECT, Method.getMethod("void <init>()"));
    for (int i = 0; i < captured.length; i++) {
      lambda.visitField(ACC_FINAL, field(i), captured[i].getDescriptor(), null, null);
      init.loadThis();
      init.loadArg(i);
      init.putField(self, field(i), captured[i]);
    }
    end(init);

    var factory = begin(ACC_STATIC, new Method(FACTORY, site.desc));
    factory.newInstance(self);
    factory.dup();
    factory.loadArgs();
    factory.invokeConstructor(self, constructor);
    end(factory);
  }

  private void addFunction(Type signature) {
    var body = begin(ACC_PUBLIC, new Method(site.name, signature.getDescriptor()));
    Type targetOwner = Type.getObjectType(target.getOwner());
    Type result = Type.getReturnType(target.getDesc());
    List<Type> wanted = new ArrayList<>(List.of(Type.getArgumentTypes(target.getDesc())));
    if (target.getTag() == H_NEWINVOKESPECIAL) {
      result = targetOwner;
      body.newInstance(targetOwner);
      body.dup();
    } else if (target.getTag() != H_INVOKESTATIC) {
      wanted.addFirst(targetOwner);
    }
    for (int i = 0; i < captured.length; i++) {
      body.loadThis();
      body.getField(self, field(i), captured[i]);
    }
    Type instantiated = (Type) site.bsmArgs[2];
    for (int i = 0; i < signature.getArgumentCount(); i++) {
      Type actual = instantiated.getArgumentTypes()[i];
      body.loadArg(i);
      convert(body, signature.getArgumentTypes()[i], actual);
      convert(body, actual, wanted.get(captured.length + i));
    }
    body.visitMethodInsn(
        opcode(), target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
    if (signature.getReturnType().getSort() != Type.VOID) {
      convert(body, result, signature.getReturnType());
    }
    end(body);
  }

  private int opcode() {
    return switch (target.getTag()) {
      case H_INVOKESTATIC -> INVOKESTATIC;
      case H_NEWINVOKESPECIAL -> INVOKESPECIAL;
      default -> target.isInterface() ? INVOKEINTERFACE : INVOKEVIRTUAL;
    };
  }

  private static void convert(GeneratorAdapter code, Type from, Type to) {
    if (from.equals(to)) {
      return;
    }
    if (from.equals(Type.getType(Character.class)) && !Code.isReference(to)) {
      code.unbox(Type.CHAR_TYPE); // It widens to a number without being a Number.
      code.cast(Type.CHAR_TYPE, to);
    } else if (Code.isReference(from)) {
      code.unbox(to); // To a reference type, this is a plain cast.
    } else if (Code.isReference(to)) {
      code.valueOf(from);
    } else {
      code.cast(from, to);
    }
  }

  private GeneratorAdapter begin(int access, Method method) {
    var code = new GeneratorAdapter(access, method, null, null, lambda);
    code.visitLineNumber(line, code.mark());
    return code;
  }

  private void end(GeneratorAdapter code) {
    code.returnValue();
    int parameters =
        Type.getArgumentsAndReturnSizes(requireNonNull(lambda.methods.getLast()).desc) >> 2;
    code.visitMaxs(2 * (captured.length + parameters) + 4, parameters);
  }

  private static String field(int index) {
    return "captured" + index;
  }
}
