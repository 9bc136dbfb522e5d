/** Chases pointers through a working set while it allocates, to compare the flags for prefetching. */
public class Prefetch {
  static Object[] sink = new Object[1]; static Object s;
  record N(long a, long b, Object c, Object d) {}
  public static void main(String[] x) {
    var out = new StringBuilder();
    for (int kb : new int[] {600, 600, 3000}) {
      int n = kb * 16; int[] ws = new int[n * 16];
      var order = new java.util.ArrayList<Integer>(); for (int i = 0; i < n; i++) order.add(i); java.util.Collections.shuffle(order);
      for (int i = 0; i < n; i++) ws[order.get(i) * 16] = order.get((i + 1) % n) * 16;
      long t = System.nanoTime(), its = 0; int p = 0;
      while (System.nanoTime() - t < 1_000_000_000L) { p = step(ws, p); its += 1000; }
      out.append(" %dKB %.1f ns".formatted(kb, 1e9 / its));
    }
    System.out.println(out);
  }
  static int step(int[] ws, int p) { Object o = null; for (int i = 0; i < 1000; i++) { p = ws[p]; o = new N(p, i, new byte[40 + (p >> 4 & 63)], new N(1, 2, o, null)); } s = o; return p; }
}
