# Three nodes on one machine, for development. See docs/containers.md.
# They have no TLS and no tokens, so their ports are published on loopback alone.

x-node: &node
  image: fermata
  build:
    context: ..
    dockerfile: deploy/Dockerfile
  restart: unless-stopped
  # A node takes up to 25 s to hand over its work. Docker's default would kill it after 10.
  stop_grace_period: 10m
  ulimits:
    nofile: 262144
  healthcheck:
    test:
      - CMD
      - bash
      - -c
      - exec 3<>/dev/tcp/127.0.0.1/7100 && printf 'GET /health/ready HTTP/1.1\r\nHost:localhost\r\nConnection:close\r\n\r\n' >&3 && head -1 <&3 | grep -q ' 200'
    interval: 5s
    timeout: 3s
    start_period: 60s
  # Each node sizes its heap by this limit.
  mem_limit: 2g

services:
  n1:
    <<: *node
    command: node --id n1 --host n1 --bind 0.0.0.0 --seeds n1:7101,n2:7101,n3:7101 --data /var/lib/fermata/data --token-store file:/srv/fermata-tokens --neighbours 2 --insecure
    ports: ["127.0.0.1:7100:7100"]
    volumes: ["n1:/var/lib/fermata", "tokens:/srv/fermata-tokens"]
  n2:
    <<: *node
    command: node --id n2 --host n2 --bind 0.0.0.0 --seeds n1:7101,n2:7101,n3:7101 --data /var/lib/fermata/data --token-store file:/srv/fermata-tokens --neighbours 2 --insecure
    ports: ["127.0.0.1:7102:7100"]
    volumes: ["n2:/var/lib/fermata", "tokens:/srv/fermata-tokens"]
  n3:
    <<: *node
    command: node --id n3 --host n3 --bind 0.0.0.0 --seeds n1:7101,n2:7101,n3:7101 --data /var/lib/fermata/data --token-store file:/srv/fermata-tokens --neighbours 2 --insecure
    ports: ["127.0.0.1:7104:7100"]
    volumes: ["n3:/var/lib/fermata", "tokens:/srv/fermata-tokens"]

  # Run by hand, once. If it ran at every start, lost volumes would silently become a new cluster.
  init:
    image: fermata
    profiles: [init]
    command: init --cluster http://n1:7100 --peers n1:7101,n2:7101,n3:7101

volumes:
  n1:
  n2:
  n3:
  # The token store, which all nodes share. Never restore it from a snapshot.
  tokens:
