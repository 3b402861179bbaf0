FROM golang:1.26 AS build
ARG VERSION
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 GOEXPERIMENT=simd go build -trimpath -ldflags "-w -X trunkline/internal/sys/version.release=$VERSION" -o /trunkline ./cmd/trunkline \
 && mkdir -m 700 /data

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /trunkline /src/LICENSE /
COPY --from=build --chown=65532:65532 /data /var/lib/trunkline
COPY --from=build --chown=65532:65532 /data /var/cache/trunkline
ENV TRUNKLINE_SPARE_DIR=/var/cache/trunkline
USER 65532:65532
VOLUME /var/lib/trunkline
ENTRYPOINT ["/trunkline"]
