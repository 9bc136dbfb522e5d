import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** Counts the copies that the optimizer damages. Run it with -XX:+UseCompactObjectHeaders. */
public class CopyOfAClone {
  private static final byte[] KEY = "the key of purchase 4711".getBytes(ISO_8859_1);

  private static String prefix() {
    return new String(KEY, ISO_8859_1).substring(0, 23);
  }

  @SuppressWarnings("deprecation")
  private static String prefixAsInBase64() {
    return new String(KEY, 0, 0, KEY.length).substring(0, 23);
  }

  public static void main(String[] arguments) {
    int damaged = 0;
    for (int i = 0; i < 1_000_000; i++) {
      damaged += prefix().startsWith("the") && prefixAsInBase64().startsWith("the") ? 0 : 1;
    }
    System.out.println(damaged + " of 1,000,000 are damaged");
  }
}
