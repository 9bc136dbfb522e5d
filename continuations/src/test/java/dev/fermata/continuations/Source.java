package dev.fermata.continuations;

import dev.fermata.continuations.loader.ClassFiles;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.StringWriter;
import java.net.URI;
import java.util.Map;
import java.util.TreeMap;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/**
 * Compiles a tiny program, {@code Sample.java}, with its members on line 2 and its body on line 4.
 */
final class Source {
  private static final JavaCompiler JAVAC = ToolProvider.getSystemJavaCompiler();
  private static final JavaFileManager FILES = JAVAC.getStandardFileManager(null, null, null);

  private Source() {}

  static Suspendable load(String members, String body) {
    return Suspendable.load(ClassFiles.of(compile(members, body)), Run.HOST);
  }

  static Run start(String members, String body) {
    return Run.start(load(members, body), "run");
  }

  static Map<String, byte[]> compile(String members, String body) {
    return compile(members, body, "");
  }

  static Map<String, byte[]> compile(String members, String body, String otherClasses) {
    String text =
        """
        import java.math.*; import java.util.*; import java.util.function.*; import java.util.stream.*; import toy.host.*; public class Sample {
          %s
          public static Object run(ToyHost host) throws Exception { if (host != null) {
            %s } return null; }
        }
        %s
        """
            .formatted(members, body, otherClasses);
    return compile(Map.of("Sample", text));
  }

  /** Compiles whole files, given by the names of their classes. */
  static Map<String, byte[]> compile(Map<String, String> texts) {
    Map<String, byte[]> classes = new TreeMap<>();
    var errors = new StringWriter();
    var units = texts.entrySet().stream().map(it -> unit(it.getKey(), it.getValue())).toList();
    if (!JAVAC.getTask(errors, writingTo(classes), null, null, null, units).call()) {
      throw new IllegalArgumentException(errors.toString());
    }
    return classes;
  }

  private static JavaFileObject unit(String name, String text) {
    var file = URI.create("string:///" + name + ".java");
    return new SimpleJavaFileObject(file, JavaFileObject.Kind.SOURCE) {
      @Override
      public CharSequence getCharContent(boolean ignoreErrors) {
        return text;
      }
    };
  }

  private static JavaFileManager writingTo(Map<String, byte[]> classes) {
    return new ForwardingJavaFileManager<>(FILES) {
      @Override
      public JavaFileObject getJavaFileForOutput(
          Location location, String name, JavaFileObject.Kind kind, FileObject sibling) {
        return new SimpleJavaFileObject(URI.create("memory:///" + name), kind) {
          @Override
          public OutputStream openOutputStream() {
            return new ByteArrayOutputStream() {
              @Override
              public void close() {
                classes.put(name, toByteArray());
              }
            };
          }
        };
      }
    };
  }
}
