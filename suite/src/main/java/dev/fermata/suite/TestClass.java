package dev.fermata.suite;

/** A class of tests, by its full name. */
record TestClass(MavenModule module, String name) {
  String simpleName() {
    return name.substring(name.lastIndexOf('.') + 1);
  }

  /** Whether it starts nodes as processes. */
  boolean isIntegration() {
    return name.endsWith("IT");
  }

  /** Its name in reports and in the tables beside the runner, such as {@code cli/ChaosIT}. */
  String id() {
    return module.name() + "/" + simpleName();
  }
}
