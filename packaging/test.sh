#!/usr/bin/env bash
# Checks that the demo runs outside the checkout: from the archive, from the unpacked Debian package,
# and after `go install` in a fresh clone of the last commit. It installs nothing on this machine.
set -euo pipefail
checkout=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# demo runs a binary's demo. A busy machine may make the run void, but media must flow and the pages be served.
demo() {
	echo "== $1: $("$1" version)"
	mkfifo output
	"$1" demo --listen 127.0.0.1:0 --for 4s >output &
	local pid=$! greeting code=0
	{
		read -r greeting
		site=$(grep -o 'http://[^/]*' <<<"$greeting")
		for path in / /console/ /api/v1/status; do curl -fsS -o /dev/null "$site$path"; done
		cat >audit
	} <output
	wait "$pid" || code=$?
	rm output
	((code == 0 || code == 2)) && grep -Eq '^ordered_once +[1-9][0-9]* +0 ' audit || { cat audit && return 1; }
}

arch=$(go env GOARCH)
TARGETS=linux/$arch "$checkout/packaging/release.sh" 0.0.0 dist
tar -xf dist/*.tar.gz
[[ $(trunkline_*/trunkline version | sed -n 1p) == "trunkline 0.0.0" ]]
demo trunkline_*/trunkline
{ grep -roE --include='*.md' '\]\([^):#]+[)#]' trunkline_*/ || true; } | sed 's,.$,,' | while IFS=: read -r page link; do
	[[ -e $(dirname "$page")/${link:2} ]] || { echo "$page has a dead link to ${link:2}" && exit 1; }
done

dpkg-deb --extract dist/*.deb root
demo root/usr/bin/trunkline

git clone -q "file://$checkout" clone
(cd clone && GOBIN=$work/bin GOEXPERIMENT=simd go install ./cmd/trunkline)
rm -rf clone
demo bin/trunkline
