package dev.fermata.continuations.loader;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.V25;

import dev.fermata.continuations.Suspendable;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import toy.programs.Samples;

/**
 * A generated program with one static method for each allowed member, which takes the operands as
 * an array. It also has {@link Samples}, and one class for each allowed functional interface.
 */
final class AllowlistProgram {
  private static final int METHODS_OF_A_CLASS = 200;
  private static final Type OBJECT = Type.getType(Object.class);

  final List<AllowedMember> members;
  final List<Class<?>> functions;
  private final Map<String, byte[]> classes = new TreeMap<>();

  AllowlistProgram() throws IOException, ClassNotFoundException {
    var types = AllowedMember.types();
    members = types.stream().flatMap(AllowedMember::of).toList();
    functions = types.stream().filter(AllowlistProgram::isFunction).toList();
    for (int from = 0; from < members.size(); from += METHODS_OF_A_CLASS) {
      addCalls(from);
    }
    for (int i = 0; i < functions.size(); i++) {
      addFunction(functionName(i), functions.get(i));
    }
    for (var type : Samples.class.getNestMembers()) {
      var file = "/" + Type.getInternalName(type) + ".class";
      try (var in = type.getResourceAsStream(file)) {
        classes.put(type.getName(), in.readAllBytes());
      }
    }
  }

  static String callsName(int member) {
    return "toy.Calls" + member / METHODS_OF_A_CLASS;
  }

  static String functionName(int function) {
    return "toy.Function" + function;
  }

  Suspendable load() {
    var host = new Host(Samples.class.getClassLoader(), Set.of(), _ -> false);
    return Suspendable.load(ClassFiles.of(classes), host);
  }

  /** The classes as they are, without the loader's changes. */
  ClassLoader loadAsPlainJava() {
    return new ClassLoader(Samples.class.getClassLoader()) {
      @Override
      protected Class<?> findClass(String name) {
        byte[] bytes = classes.get(name);
        return defineClass(name, bytes, 0, bytes.length);
      }
    };
  }

  private static boolean isFunction(Class<?> type) {
    return type.isAnnotationPresent(FunctionalInterface.class);
  }

  private void addCalls(int from) {
    var writer = begin(callsName(from));
    for (int i = from; i < Math.min(members.size(), from + METHODS_OF_A_CLASS); i++) {
      var member = members.get(i);
      var method = Method.getMethod("Object call" + i + "(Object[])");
      add(writer, ACC_PUBLIC | ACC_STATIC, method, code -> call(code, member));
    }
    classes.put(callsName(from), writer.toByteArray());
  }

  private static void call(GeneratorAdapter code, AllowedMember member) {
    var owner = Type.getType(member.owner());
    var result = Type.getType(member.result());
    if (member.member() instanceof Constructor) {
      code.newInstance(owner);
      code.dup();
    }
    for (int i = 0; i < member.operands().size(); i++) {
      code.loadArg(0);
      code.push(i);
      code.arrayLoad(OBJECT);
      code.unbox(Type.getType(member.operands().get(i)));
    }
    boolean onInterface = member.owner().isInterface();
    switch (member.member()) {
      case Constructor<?> _ ->
          code.invokeConstructor(owner, new Method(member.name(), member.descriptor()));
      case Field _ -> code.getStatic(owner, member.name(), result);
      default ->
          code.visitMethodInsn(
              !member.hasReceiver() ? INVOKESTATIC : onInterface ? INVOKEINTERFACE : INVOKEVIRTUAL,
              owner.getInternalName(),
              member.name(),
              member.descriptor(),
              onInterface);
    }
    code.valueOf(result);
  }

  /** The function returns its last argument if that fits, and otherwise a constant. */
  private void addFunction(String name, Class<?> function) {
    var writer = begin(name, Type.getInternalName(function));
    var constructor = Method.getMethod("void <init>()");
    add(
        writer,
        ACC_PUBLIC,
        constructor,
        code -> {
          code.loadThis();
          code.invokeConstructor(OBJECT, constructor);
        });
    var methods = new ArrayList<>(Arrays.asList(function.getMethods()));
    methods.removeIf(
        it -> !Modifier.isAbstract(it.getModifiers()) || it.getName().equals("equals"));
    var method = Method.getMethod(methods.getFirst());
    add(writer, ACC_PUBLIC, method, code -> answer(code, method));
    classes.put(name, writer.toByteArray());
  }

  private static void answer(GeneratorAdapter code, Method method) {
    var result = method.getReturnType();
    int last = Arrays.asList(method.getArgumentTypes()).lastIndexOf(result);
    if (last >= 0) {
      code.loadArg(last);
    } else if (result.equals(OBJECT)) {
      code.push("a");
    } else if (result.getSort() == Type.OBJECT) {
      code.visitInsn(ACONST_NULL);
    } else if (result.getSort() != Type.VOID) {
      code.push(1);
      code.cast(Type.INT_TYPE, result.getSize() == 2 ? result : Type.INT_TYPE);
    }
  }

  private static ClassWriter begin(String name, String... interfaces) {
    var writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    writer.visit(V25, ACC_PUBLIC, name.replace('.', '/'), null, "java/lang/Object", interfaces);
    return writer;
  }

  private static void add(
      ClassWriter writer, int access, Method method, Consumer<GeneratorAdapter> body) {
    var code = new GeneratorAdapter(access, method, null, null, writer);
    body.accept(code);
    code.returnValue();
    code.endMethod();
  }
}
