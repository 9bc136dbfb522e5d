package dev.fermata.suite;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A module of the build, by its folder's path from the root. */
record MavenModule(Path root, String name) {
  private static final Pattern MODULE = Pattern.compile("<module>(.+)</module>");
  private static final Pattern TEST_SOURCE = Pattern.compile(".*(Tests?|IT)\\.java");

  /** Lists the modules of all profiles. */
  static List<MavenModule> allIn(Path root) throws IOException {
    return MODULE
        .matcher(Files.readString(root.resolve("pom.xml")))
        .results()
        .map(found -> new MavenModule(root, found.group(1)))
        .toList();
  }

  Path folder() {
    return root.resolve(name);
  }

  /** Goes by the sources, so that a class which the build has left out fails the run. */
  List<TestClass> testClasses() {
    var sources = folder().resolve("src/test/java");
    return filesUnder(sources).stream()
        .map(file -> sources.relativize(file).toString())
        .filter(TEST_SOURCE.asMatchPredicate())
        .map(file -> file.replaceFirst("\\.java$", "").replace(File.separatorChar, '.'))
        .sorted()
        .map(className -> new TestClass(this, className))
        .toList();
  }

  List<Path> classPath() {
    var entries = new ArrayList<>(List.of(target("test-classes"), target("classes")));
    try {
      var libraries = Files.readString(target("test.classpath")).strip();
      Stream.of(libraries.split(File.pathSeparator)).map(Path::of).forEach(entries::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return entries;
  }

  /** Whether anything that its tests load was built after they last passed a quick run. */
  boolean hasChanged() {
    var passed = target("quick-tests-passed").toFile().lastModified();
    return classPath().stream()
        .flatMap(entry -> filesUnder(entry).stream())
        .anyMatch(file -> file.toFile().lastModified() > passed);
  }

  void notePassed(FileTime started) throws IOException {
    Files.setLastModifiedTime(Files.writeString(target("quick-tests-passed"), ""), started);
  }

  private Path target(String file) {
    return folder().resolve("target").resolve(file);
  }

  static List<Path> filesUnder(Path path) {
    if (!Files.exists(path)) {
      return List.of();
    }
    try (var files = Files.walk(path)) {
      return files.filter(Files::isRegularFile).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
