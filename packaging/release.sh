#!/usr/bin/env bash
# Builds a release's archives, Debian packages and checksums. It needs Go, GNU tar and dpkg-deb.
#   packaging/release.sh [VERSION [DIR]]
# The version is by default that of the source. TARGETS picks the platforms.
set -euo pipefail
umask 022
version=${1:-$(sed -n 's/^const Number = "\(.*\)"$/\1/p' "$(dirname "$0")/../internal/sys/version/version.go")}
if [[ ! $version =~ ^[0-9]+\.[0-9]+\.[0-9]+([~+][0-9A-Za-z.]+)?$ ]]; then
	echo "usage: $0 [VERSION [DIR]], with a version like 1.2.3 or 1.2.3~rc1" >&2
	exit 2
fi
mkdir -p "${2:-dist}"
out=$(cd "${2:-dist}" && pwd)
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export CGO_ENABLED=0 GOEXPERIMENT=simd SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}

# notices prints the licences of all that is linked into the binary.
notices() {
	printf '==== Go\n\n' && cat "$(go env GOROOT)/LICENSE"
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/trunkline | sort -u |
		while read -r module dir; do
			printf '\n==== %s\n\n' "$module"
			find "$dir" -maxdepth 1 -type f -iregex '.*/\(licen[cs]e\|copying\|notice\)[^/]*' | sort | xargs -r -d '\n' cat
		done
}

# unlink_missing turns a staged archive's links to files that it lacks, such as source code, into plain text.
unlink_missing() {
	local page target
	find "$1" -name '*.md' | while read -r page; do
		{ grep -oE '\]\([^):#]+' "$page" || true; } | cut -c3- | sort -u | while read -r target; do
			[[ -e $(dirname "$page")/$target ]] || sed -i -E "s|\[([^]]*)\]\($target(#[^)]*)?\)|\1|g" "$page"
		done
	done
}

# deb packs a staged archive for an architecture.
deb() {
	local stage=$1 arch=$2 root=$work/deb-$2
	install -D "$stage/trunkline" "$root/usr/bin/trunkline"
	install -Dm644 packaging/*.service -t "$root/lib/systemd/system"
	install -Dm644 packaging/sysctl.conf "$root/usr/lib/sysctl.d/60-trunkline.conf"
	install -Dm644 "$work/completion.bash" "$root/usr/share/bash-completion/completions/trunkline"
	install -Dm644 LICENSE "$root/usr/share/doc/trunkline/copyright"
	cp -r "$stage"/{docs,journal,deploy,scenarios,NOTICES,*.md} "$root/usr/share/doc/trunkline"
	install -D packaging/deb/{postinst,postrm} -t "$root/DEBIAN"
	sed "s/@VERSION@/$version/; s/@ARCH@/$arch/" packaging/deb/control >"$root/DEBIAN/control"
	dpkg-deb --root-owner-group --build "$root" "$out/trunkline_${version}_$arch.deb" >/dev/null
}

go run ./cmd/trunkline completion bash >"$work/completion.bash"
for target in ${TARGETS:-linux/amd64 linux/arm64 darwin/arm64}; do
	os=${target%/*} arch=${target#*/}
	name=trunkline_${version}_${os}_$arch
	mkdir "$work/$name"
	GOOS=$os GOARCH=$arch go build -trimpath -ldflags "-w -X trunkline/internal/sys/version.release=$version" -o "$work/$name/" ./cmd/trunkline
	GOOS=$os GOARCH=$arch notices >"$work/$name/NOTICES"
	cp -r LICENSE docs journal deploy scenarios "$work/$name"
	find . -maxdepth 1 -name '*.md' -exec cp {} "$work/$name" \;
	unlink_missing "$work/$name"
	tar -C "$work" --sort=name --owner=0 --group=0 --mtime="@$SOURCE_DATE_EPOCH" -czf "$out/$name.tar.gz" "$name"
	[[ $os != linux ]] || deb "$work/$name" "$arch"
done
cd "$out"
sha256sum "trunkline_${version}_"* | tee SHA256SUMS
