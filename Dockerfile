# An image with the `trellis` program. docs/installing.md says how to run it.

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY Cargo.toml Cargo.lock ./
COPY crates crates
# What `trellis --version` and `trellis status` show as the commit.
ARG TRELLIS_COMMIT
RUN cargo build --release --locked -p trellis

FROM debian:bookworm-slim
# Only S3 needs these.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/target/release/trellis /usr/local/bin/
RUN install -d -o 7700 -g 7700 -m 700 /var/lib/trellis /var/cache/trellis
USER 7700:7700
ENV TRELLIS_DATA=/var/lib/trellis/data TRELLIS_LISTEN=0.0.0.0:7700
# The second is for the marker, which is kept there if that is another device than the data's.
VOLUME /var/lib/trellis /var/cache/trellis
EXPOSE 7700
ENTRYPOINT ["trellis"]
CMD ["serve"]
