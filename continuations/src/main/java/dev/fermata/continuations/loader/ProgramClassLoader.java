package dev.fermata.continuations.loader;

import dev.fermata.continuations.library.Messages;
import dev.fermata.continuations.library.Traps;
import dev.fermata.continuations.runtime.Location;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Defines one program's rewritten classes, even if the class path has the originals. Its resources
 * are those of the program's JAR alone.
 */
final class ProgramClassLoader extends ClassLoader implements Traps.Program {
  private final Map<String, byte[]> rewritten;
  private final Map<String, byte[]> resources;

  /** The guarded objects, compared by identity. Null while the program loads. */
  private volatile @Nullable Set<Object> constants;

  ProgramClassLoader(
      Map<String, byte[]> rewritten, Map<String, byte[]> resources, ClassLoader host) {
    super(Location.LOADER_NAME, host);
    this.rewritten = rewritten;
    this.resources = resources;
    // An assertion must not depend on how a node's JVM was started.
    clearAssertionStatus();
    setDefaultAssertionStatus(true);
    Messages.hideIdentityOf(this);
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

  /** Also serves class files, so that the host can read annotations that reflection would hide. */
  @Override
  public @Nullable URL getResource(String name) {
    byte[] bytes =
        name.endsWith(".class") && !resources.containsKey(name)
            ? rewritten.get(name.replaceFirst("\\.class$", "").replace('/', '.'))
            : resources.get(name);
    if (bytes == null) {
      return null;
    }
    var handler =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) {
            return new URLConnection(url) {
              @Override
              public void connect() {}

              @Override
              public InputStream getInputStream() {
                return new ByteArrayInputStream(bytes);
              }
            };
          }
        };
    try {
      return URL.of(new URI(Location.LOADER_NAME, null, "/" + name, null), handler);
    } catch (MalformedURLException | URISyntaxException e) {
      throw new IllegalArgumentException(name, e);
    }
  }

  @Override
  public Enumeration<URL> getResources(String name) {
    return Collections.enumeration(Stream.ofNullable(getResource(name)).toList());
  }

  void finishLoading(Set<Object> shared) {
    constants = shared;
  }

  @Override
  public boolean isLoaded() {
    return constants != null;
  }

  @Override
  public boolean isConstant(Object object) {
    var shared = constants;
    return shared != null && shared.contains(object);
  }
}
