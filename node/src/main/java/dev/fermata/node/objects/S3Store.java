package dev.fermata.node.objects;

import dev.fermata.core.port.ObjectStore;
import dev.fermata.node.calls.Proxies;
import dev.fermata.node.calls.Target;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.ReplicationStatus;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** Objects under one prefix of an S3 bucket, whose service must honour conditional writes. */
final class S3Store implements ObjectStore {
  private static final Logger LOG = LoggerFactory.getLogger(S3Store.class);

  static final int PRECONDITION_FAILED = 412;
  private static final int SERVER_ERROR = 500;
  private static final int MAX_KEYS_IN_A_PAGE = 1_000;

  /** Enough to show whether the service lists in order. */
  private static final int MIN_KEYS_IN_A_PAGE = 32;

  /** Callers bound their own work, and a cut must not wait for a connection behind deletions. */
  private static final int MAX_CONNECTIONS = 4_096;

  private static final Duration MAX_SILENCE = Duration.ofSeconds(10);
  private static final Duration MAX_REQUEST_TIME = Duration.ofMinutes(1);

  private static final Duration AFTER_A_REFUSAL = Duration.ofMinutes(1);

  private final S3Client client;
  private final String bucket;
  private final String prefix;
  private final String place;
  private volatile boolean honoursIfMatch;

  /** Whether it has refused to delete a version. Its owner may want that, as with Object Lock. */
  private volatile boolean keepsVersions;

  /** A refusal may pass, so versions are left alone only until then. */
  private volatile long triesVersionsAtNanos = System.nanoTime();

  /**
   * @param prefix empty, or ends with '/'
   * @param endpoint null for Amazon's own
   */
  S3Store(String bucket, String prefix, String region, @Nullable URI endpoint) {
    this.bucket = bucket;
    this.prefix = prefix;
    this.place = (endpoint == null ? "" : endpoint.getAuthority()) + "/" + bucket + "/" + prefix;
    var builder =
        S3Client.builder()
            .region(Region.of(region))
            .credentialsProvider(DefaultCredentialsProvider.builder().build())
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .proxyConfiguration(proxyFor(bucket, region, endpoint))
                    .socketTimeout(MAX_SILENCE)
                    .maxConnections(MAX_CONNECTIONS))
            // Not every compatible service knows the SDK's newer checksums, or its chunks.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(it -> it.chunkedEncodingEnabled(false))
            .overrideConfiguration(
                // A hidden retry of a conditional write would lose to its own first try.
                it ->
                    it.retryStrategy(AwsRetryStrategy.doNotRetry())
                        .addExecutionInterceptor(new CloseAfterRefusal())
                        .apiCallTimeout(MAX_REQUEST_TIME));
    if (endpoint != null) {
      builder.endpointOverride(endpoint).forcePathStyle(true);
    }
    client = builder.build();
  }

  /** The SDK's own reading of the settings differs from that of outside calls. */
  private static ProxyConfiguration proxyFor(String bucket, String region, @Nullable URI endpoint) {
    var server =
        endpoint == null
            ? "https://%s.s3.%s.amazonaws.com".formatted(bucket, region)
            : endpoint.toString();
    var settings =
        ProxyConfiguration.builder()
            .useSystemPropertyValues(false)
            .useEnvironmentVariableValues(false);
    var proxy = Proxies.ofThisProcess().of(Target.parse(server));
    if (proxy != null) {
      settings.endpoint(proxy.url());
      proxy.withCredentials((user, password) -> settings.username(user).password(password));
    }
    return settings.build();
  }

  @Override
  public byte @Nullable [] get(String name) {
    return call(() -> Optional.ofNullable(fetch(name)))
        .map(ResponseBytes::asByteArrayUnsafe)
        .orElse(null);
  }

  /** Replication keeps all else of an object, but gives it another place, or marks it. */
  @Override
  public @Nullable Stat stat(String name) {
    return call(() -> Optional.ofNullable(fetch(name)))
        .map(ResponseBytes::response)
        .map(
            it ->
                new Stat(
                    Objects.requireNonNullElse(it.lastModified(), Instant.EPOCH).toEpochMilli(),
                    it.replicationStatus() == ReplicationStatus.REPLICA
                        ? "a replica at " + place
                        : place))
        .orElse(null);
  }

  @Override
  public boolean create(String name, byte[] content) {
    return call(() -> put(name, content, PutObjectRequest.builder().ifNoneMatch("*")));
  }

  @Override
  public boolean compareAndSet(String name, byte[] expected, byte[] content) {
    return call(
        () -> {
          requireIfMatch(name + ".probe");
          var found = fetch(name);
          return found != null
              && Arrays.equals(found.asByteArrayUnsafe(), expected)
              && put(name, content, PutObjectRequest.builder().ifMatch(found.response().eTag()));
        });
  }

  @Override
  public List<String> list(String folder, String after, int limit) {
    var path = prefix + folder + "/";
    var pages =
        client.listObjectsV2Paginator(
            it ->
                it.bucket(bucket)
                    .prefix(path)
                    .delimiter("/")
                    .startAfter(after.isEmpty() ? null : path + after)
                    .maxKeys(Math.clamp(limit, MIN_KEYS_IN_A_PAGE, MAX_KEYS_IN_A_PAGE)));
    return call(
        () -> {
          // Some services begin too early, and some keep no order. Those are read to the end.
          var first = new FirstNames(after, limit);
          var previous = "";
          boolean ordered = true;
          for (var page : pages) {
            for (var object : page.contents()) {
              ordered &= previous.compareTo(object.key()) <= 0;
              previous = object.key();
              first.add(object.key().substring(path.length()));
            }
            if (ordered && first.isFull()) {
              break;
            }
          }
          return first.toList();
        });
  }

  /** A bucket with versioning only hides the object, so its versions are deleted too. */
  @Override
  public void delete(String name) {
    var key = prefix + name;
    var deleted = call(() -> client.deleteObject(it -> it.bucket(bucket).key(key)));
    if (deleted.versionId() != null && System.nanoTime() - triesVersionsAtNanos >= 0) {
      deleteVersions(key);
    }
  }

  /**
   * The markers that hide the versions go last, so that none of them comes back. A failure fails no
   * deletion, since the object is hidden already, and services differ in how they refuse.
   */
  private void deleteVersions(String key) {
    try {
      var versions = new ArrayList<String>();
      var markers = new ArrayList<String>();
      for (var page : client.listObjectVersionsPaginator(it -> it.bucket(bucket).prefix(key))) {
        page.versions().stream()
            .filter(it -> it.key().equals(key))
            .forEach(it -> versions.add(it.versionId()));
        page.deleteMarkers().stream()
            .filter(it -> it.key().equals(key))
            .forEach(it -> markers.add(it.versionId()));
      }
      for (var version : Stream.concat(versions.stream(), markers.stream()).toList()) {
        client.deleteObject(it -> it.bucket(bucket).key(key).versionId(version));
      }
    } catch (SdkException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() < SERVER_ERROR) {
        triesVersionsAtNanos = System.nanoTime() + AFTER_A_REFUSAL.toNanos();
      }
      warnOfVersions(e);
    }
  }

  private void warnOfVersions(SdkException cause) {
    if (!keepsVersions) {
      keepsVersions = true;
      LOG.warn(
          "s3://{}/{} keeps the versions of deleted objects, since this node may not list or delete them. Give it those rights, or give the bucket a rule that expires noncurrent versions. {}",
          bucket,
          prefix,
          cause.getMessage());
    }
  }

  /** Tries a write that must be refused, since some services know only the other condition. */
  private void requireIfMatch(String probe) {
    if (honoursIfMatch) {
      return;
    }
    byte[] content = {0};
    create(probe, content);
    if (put(probe, content, PutObjectRequest.builder().ifMatch('"' + "0".repeat(32) + '"'))) {
      throw SdkException.create("it ignores the condition If-Match of a write", null);
    }
    honoursIfMatch = true;
  }

  private @Nullable ResponseBytes<GetObjectResponse> fetch(String name) {
    try {
      return client.getObjectAsBytes(it -> it.bucket(bucket).key(prefix + name));
    } catch (NoSuchKeyException _) {
      return null;
    }
  }

  private boolean put(String name, byte[] content, PutObjectRequest.Builder condition) {
    try {
      // A bucket with Object Lock demands a checksum, and every service knows this one.
      condition.contentMD5(Md5Utils.md5AsBase64(content));
      var request = condition.bucket(bucket).key(prefix + name).build();
      client.putObject(request, RequestBody.fromBytes(content));
      return true;
    } catch (S3Exception e) {
      if (e.statusCode() == PRECONDITION_FAILED) {
        return false;
      }
      throw e;
    }
  }

  private <T> T call(Supplier<T> request) {
    try {
      return request.get();
    } catch (SdkException e) {
      throw new Unavailable("Cannot use s3://" + bucket + "/" + prefix + ": " + e.getMessage(), e);
    }
  }
}
