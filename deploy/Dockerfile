# Build it from an unpacked release archive: docker build -f deploy/Dockerfile -t varve .
FROM eclipse-temurin:25-jdk

COPY bin /opt/varve/bin
COPY lib /opt/varve/lib
RUN /opt/varve/bin/varve prepare
RUN useradd --uid 10001 --create-home --home-dir /var/lib/varve varve

USER 10001
WORKDIR /var/lib/varve
ENV PATH=/opt/varve/bin:$PATH
ENTRYPOINT ["varve"]
