FROM rust:1.95-bookworm AS build
# This has the llvm-profdata that suits the compiler.
RUN rustup component add llvm-tools
WORKDIR /source
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry \
    --mount=type=cache,target=/source/target \
    scripts/build-profile-guided /freshet --no-default-features

FROM debian:bookworm-slim
# The roots that an HTTPS bucket's certificate is checked against.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /freshet /usr/local/bin/freshet
RUN install -d -o 65532 -g 65532 /var/cache/freshet /var/lib/freshet
USER 65532:65532
# On this address a node insists on a key, and on --advertise.
ENV FRESHET_LISTEN=0.0.0.0:8080 FRESHET_CACHE_DIR=/var/cache/freshet
# Where `serve` keeps its rows, unless it has a bucket. Mount a volume there.
ENV FRESHET_DATA=/var/lib/freshet
EXPOSE 8080
ENTRYPOINT ["freshet"]
CMD ["node"]
