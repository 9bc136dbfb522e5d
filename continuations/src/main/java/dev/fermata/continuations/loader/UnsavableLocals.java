package dev.fermata.continuations.loader;

import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds the loops that wait while a variable holds something that no checkpoint can save. Such a
 * loop could grow a journal of any length, which every resumption would replay from its start.
 */
final class UnsavableLocals {
  private static final Pattern UNSAVABLE =
      Pattern.compile(
          """
          java/util/stream/\\w*Stream(\\$Builder)?|java/util/regex/Matcher
          |java/util/(StringTokenizer|DoubleSummaryStatistics)
          |java/text/(\\w*Format|BreakIterator|Collator)|java/nio/(Byte|Char)Buffer
          |java/security/MessageDigest|javax/crypto/Mac|java/util/zip/(CRC32C?|Adler32)
          |java/io/((Buffered|String)Reader|StringWriter|ByteArray(In|Out)putStream)
          """,
          Pattern.COMMENTS);

  private UnsavableLocals() {}

  static void check(
      ClassNode owner, FrameLayout layout, List<MethodInsnNode> waits, Consumer<Problem> problems) {
    for (MethodInsnNode wait : waits) {
      for (var local : layout.liveLocalsAt(wait)) {
        if (UNSAVABLE.matcher(local.type().getInternalName()).matches() && layout.isInLoop(wait)) {
          problems.accept(
              new Problem(
                  Code.locationOf(owner, wait),
                  "a loop waits while it holds a %s, which no checkpoint can save"
                      .formatted(local.type().getClassName()),
                  "Make it after the wait, or put what it holds in a list or record first."));
        }
      }
    }
  }
}
