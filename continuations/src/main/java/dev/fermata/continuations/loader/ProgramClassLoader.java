package dev.fermata.continuations.loader;

import dev.fermata.continuations.runtime.Location;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Defines one program's rewritten classes, even if the class path has the originals. */
final class ProgramClassLoader extends ClassLoader {
  private final Map<String, byte[]> rewritten;

  ProgramClassLoader(Map<String, byte[]> rewritten, ClassLoader host) {
    super(Location.LOADER_NAME, host);
    this.rewritten = rewritten;
    // An assertion must not depend on how a node's JVM was started.
    clearAssertionStatus();
    setDefaultAssertionStatus(true);
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    byte[] bytes = rewritten.get(name);
    return bytes == null
        ? super.loadClass(name, resolve)
        : defineClass(name, bytes, 0, bytes.length);
  }

  /** Gives the host a class file, whose annotations reflection may not be able to show. */
  @Override
  public @Nullable InputStream getResourceAsStream(String path) {
    byte[] bytes = rewritten.get(path.replaceFirst("\\.class$", "").replace('/', '.'));
    return bytes == null ? null : new ByteArrayInputStream(bytes);
  }
}
