# Neither a token store nor an archive could be set up on MinIO

**Found by.** An outside review, against a real MinIO.

**How it showed.** `mark-token-store` and `archive` always failed with "The target server failed to respond".

**Cause.** MinIO closes the connection after it has refused a conditional write, without saying so. The next request used that connection, and no request is repeated. The tests knew only SeaweedFS.

**Fix.** The client gives up a connection on which it got a 412.

**Test.** `MinioIT`. CI now installs MinIO.

**Cost.** A new connection after each refused write. Each stop token has one, but a recovery point has none.
