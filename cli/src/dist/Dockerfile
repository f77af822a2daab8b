# In the unpacked tarball: docker build -f config/Dockerfile -t tidemark:0.6.0 .
FROM eclipse-temurin:25-jdk
COPY bin /opt/tidemark/bin
COPY lib /opt/tidemark/lib
USER 10001:10001
ENTRYPOINT ["/opt/tidemark/bin/tidemark"]
