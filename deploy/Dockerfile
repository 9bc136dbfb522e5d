# The image of a node, and of the commands. Build it from the repository's root:
#   docker build -f deploy/Dockerfile -t fermata .
FROM maven:3.9-eclipse-temurin-25 AS build
WORKDIR /src
COPY . .
RUN ./fermata dist

# The launcher asks for a JDK, and not just a JRE.
FROM eclipse-temurin:25-jdk
# The Helm chart's scripts use curl and jq.
RUN apt-get update \
  && apt-get install --yes --no-install-recommends curl jq \
  && rm -rf /var/lib/apt/lists/*
RUN groupadd --gid 10001 fermata \
  && useradd --uid 10001 --gid 10001 --no-create-home --home-dir /var/lib/fermata fermata \
  && install -d -o fermata -g fermata -m 0700 /var/lib/fermata /srv/fermata-tokens
COPY --from=build /src/target/fermata /opt/fermata

ENV PATH=/opt/fermata:$PATH
USER 10001:10001
WORKDIR /var/lib/fermata
VOLUME /var/lib/fermata
EXPOSE 7100 7101

# The launcher replaces itself with the JVM, which so receives SIGTERM. Allow it 30 s to stop.
ENTRYPOINT ["/opt/fermata/fermata"]
CMD ["--help"]
