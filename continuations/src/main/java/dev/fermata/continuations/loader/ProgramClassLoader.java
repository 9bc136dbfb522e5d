package dev.fermata.continuations.loader;

import dev.fermata.continuations.runtime.Location;
import java.util.Map;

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
}
