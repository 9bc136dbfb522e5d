package dev.fermata.verification.chaos.nemesis;

import dev.fermata.node.local.Member;
import dev.fermata.verification.driver.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A node's data folder, and what can happen to the disk under it. */
public record DataFolder(String data) {
  /** Enough for a node to start and to work for a while. */
  private static final long SMALL_DISK_SLACK_BYTES = 32 << 20;

  public static DataFolder of(Member node) {
    return new DataFolder(node.data());
  }

  void wipe() {
    Commands.run("rm", "-rf", data);
  }

  /** The node must be frozen or down, as a snapshot of a disk is of one instant. */
  void takeImage() {
    Commands.run("cp", "-a", data, image());
  }

  /** Puts the image in the folder's place. */
  void rollBack() {
    wipe();
    Commands.run("mv", image(), data);
  }

  /** Deletes the marks by which the node would know its disk to be current, as a reboot does. */
  public void forgetMarks() throws IOException {
    var marks = Path.of("/dev/shm", "fermata-" + System.getProperty("user.name"));
    if (Files.notExists(marks)) {
      return;
    }
    try (var owners = Files.newDirectoryStream(marks, "*.marks.owner")) {
      for (var owner : owners) {
        if (owner.toFile().canRead() && Files.readAllLines(owner).contains(data)) {
          Files.deleteIfExists(Path.of(owner.toString().replace(".marks.owner", ".marks")));
        }
      }
    }
  }

  /** Moves the data, of a node that is down, to a disk with little room to spare. */
  void moveToSmallDisk() throws IOException {
    long bytes;
    try (var files = Files.walk(Path.of(data))) {
      bytes = files.mapToLong(file -> file.toFile().length()).sum();
    }
    Commands.run("mv", data, image());
    Files.createDirectory(Path.of(data));
    Commands.run(
        "mount", "-t", "tmpfs", "-o", "size=" + (bytes + SMALL_DISK_SLACK_BYTES), "-", data);
    Commands.run("cp", "-aT", image(), data);
    Commands.run("rm", "-rf", image());
  }

  /** The node must be frozen. The room that RocksDB has set aside in its files goes too. */
  void fill() {
    Commands.run("find", data, "-type", "f", "-exec", "truncate", "--size=+0", "{}", "+");
    var _ = Commands.whyNot("cp", "/dev/zero", fillerFile()); // It ends by failing.
  }

  /** Whether the small disk has less room than one segment of the log needs. */
  boolean isNearlyFull() {
    return freeBytes() < SMALL_DISK_SLACK_BYTES / 2;
  }

  long freeBytes() {
    return Path.of(data).toFile().getUsableSpace();
  }

  /** Moves the data back as it is, with whatever was half written. */
  void moveToLargeDisk() {
    Commands.run("rm", "-f", fillerFile());
    takeImage();
    Commands.run("umount", data);
    rollBack();
  }

  private String image() {
    return data + ".image";
  }

  private String fillerFile() {
    return data + "/ballast";
  }
}
