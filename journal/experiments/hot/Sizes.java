import java.io.*;
import java.util.*;
import java.util.zip.Deflater;
import net.jpountz.lz4.LZ4Factory;

/** Compresses the writes of a link, each stored as its length and its bytes. Arguments: the file, and the least bytes to gather into a write. */
public class Sizes {
  public static void main(String[] a) throws IOException {
    var writes = new ArrayList<byte[]>(); var gathered = new ByteArrayOutputStream(); var out = new byte[40 << 20]; var back = new byte[40 << 20];
    for (var in = new DataInputStream(new BufferedInputStream(new FileInputStream(a[0]))); in.available() > 0; ) {
      gathered.write(in.readNBytes(in.readInt()));
      if (gathered.size() >= Integer.parseInt(a[1])) { writes.add(gathered.toByteArray()); gathered.reset(); }
    }
    var lz4 = LZ4Factory.fastestInstance(); var deflater = new Deflater(1); double plain = 0, small = 0, deflated = 0, packing = 0, unpacking = 0, deflating = 0;
    for (var write : writes) {
      long t0 = System.nanoTime(); int n = lz4.fastCompressor().compress(write, out);
      long t1 = System.nanoTime(); lz4.safeDecompressor().decompress(out, 0, n, back, 0);
      long t2 = System.nanoTime(); deflater.setInput(write); deflated += deflater.deflate(out, 0, out.length, Deflater.SYNC_FLUSH);
      plain += write.length; small += n; packing += t1 - t0; unpacking += t2 - t1; deflating += System.nanoTime() - t2;
    }
    System.out.printf("writes of %.0f B: LZ4 %.2f times, %.2f + %.2f ns a byte; a deflate stream %.2f times, %.1f ns%n", plain / writes.size(), plain / small, packing / plain, unpacking / plain, plain / deflated, deflating / plain);
  }
}
