package dev.fermata.cli.durability;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fermata.core.archive.Archive;
import dev.fermata.core.schema.ArchiveCut;
import dev.fermata.node.objects.StoreClients;
import dev.fermata.replication.host.TokenStoreMark;
import dev.fermata.verification.driver.S3Server;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** MinIO closes a connection after a refused write, and refuses a locked version with 400. */
class MinioIT {
  @TempDir private static Path scratch;
  @AutoClose private static S3Server server;

  @BeforeAll
  static void startServer() throws IOException {
    assumeTrue(S3Server.isMinioInstalled(), "MinIO is not installed");
    server = S3Server.minio(scratch);
  }

  @Test
  void aTokenStoreIsMarkedAndEachRequestAfterARefusalIsServed() {
    var store = StoreClients.open(server.url("tokens"));
    assertThat(TokenStoreMark.write(store, "first")).isEqualTo("first");
    assertThat(TokenStoreMark.write(store, "second")).isEqualTo("first");

    assertThat(store.create("token", bytes(0))).isTrue();
    for (int i = 0; i < 50; i++) {
      assertThat(store.create("token", bytes(-1))).isFalse();
      assertThat(store.compareAndSet("token", bytes(i), bytes(i + 1))).isTrue();
    }
  }

  @Test
  void anArchiveIsClaimedAndTakesEachCutOnce() {
    var archive = new Archive(StoreClients.open(server.url("archive")));
    assertThat(archive.claimFor("cluster")).isEmpty();
    for (int number = 1; number <= 10; number++) {
      var cut = ArchiveCut.newBuilder().setNumber(number);
      assertThat(archive.append(cut.build())).isTrue();
      assertThat(archive.append(cut.setWallMillis(1).build())).isFalse();
    }
    assertThat(archive.latest().getNumber()).isEqualTo(10);
  }

  @Test
  void objectsAreDeletedFromABucketWhoseVersionsAreLocked() {
    var url = server.url("archive").replace("s3://bucket/", "s3://locked/");
    var endpoint = URI.create(url.substring(url.indexOf("http:")));
    var builder = S3Client.builder().region(Region.US_EAST_1).endpointOverride(endpoint);
    try (var s3 = builder.forcePathStyle(true).build()) {
      s3.createBucket(it -> it.bucket("locked").objectLockEnabledForBucket(true));
      s3.putObjectLockConfiguration(
          it ->
              it.bucket("locked")
                  .objectLockConfiguration(
                      lock ->
                          lock.objectLockEnabled("Enabled")
                              .rule(
                                  rule ->
                                      rule.defaultRetention(
                                          kept -> kept.mode("COMPLIANCE").days(1)))));
    }
    var store = StoreClients.open(url);
    store.create("log/1", bytes(1));
    store.create("log/2", bytes(2));

    store.delete("log/1");
    store.delete("log/2");

    assertThat(store.list("log", "", 5)).isEmpty();
  }

  private static byte[] bytes(int number) {
    return Integer.toString(number).getBytes(UTF_8);
  }
}
