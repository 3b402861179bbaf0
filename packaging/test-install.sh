#!/usr/bin/env bash
# Installs a Debian package as docs/deployment.md says, runs the unit's commands as its user, and purges it.
# It needs root and overlayfs, and works in namespaces of its own, so this machine stays as it was.
#   packaging/test-install.sh dist/trunkline_*_amd64.deb
set -euo pipefail
deb=$(realpath "${1:?give the package}")
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --mount --net --pid --fork --kill-child --mount-proc "$0" "$deb"

mount -t tmpfs none /run
for dir in etc usr var; do
	mkdir /run/{upper,work}-$dir
	mount -t overlay none -o "lowerdir=/$dir,upperdir=/run/upper-$dir,workdir=/run/work-$dir" /$dir
done
ip link set lo up
PATH=/usr/sbin:/usr/bin:/sbin:/bin
config=/etc/trunkline/cluster.yaml unit=/lib/systemd/system/trunkline@.service

dpkg --install "$deb"
[[ -z $(systemd-analyze verify trunkline@east-1.service trunkline-office.service 2>&1 | tee /dev/stderr) ]]
trunkline init /etc/trunkline >/dev/null
sed -i 's|data_dir: data/|data_dir: /var/lib/trunkline/|' $config
chown trunkline /etc/trunkline/cluster.key
install -d -m 700 -o trunkline /var/lib/trunkline # StateDirectory

# as_unit runs the unit's lines that have a key, for a relay.
as_unit() {
	sed -n "s/^$1=//p" $unit | sed "s/%i/$2/" | while read -r line; do
		setpriv --reuid trunkline --regid trunkline --clear-groups --no-new-privs sh -c "exec $line" || exit
	done
}

for name in east-1 east-2 west-1; do as_unit ExecStart $name 2>/run/$name.log & done
timeout 30 sh -c "until trunkline status --config $config >/dev/null 2>&1; do sleep 0.5; done" || { cat /run/*.log && exit 1; }
MAINPID=$(pgrep -f '^/usr/bin/trunkline relay .*east-1')
export MAINPID
trunkline office add --config $config --name berlin --region east --out /run/office.credential >>$config
as_unit ExecReload east-1 >/dev/null
timeout 30 sh -c 'until grep -q msg=reloaded /run/east-1.log; do sleep 0.1; done'
install -m 600 -o trunkline /run/office.credential /etc/trunkline
OFFICE_FLAGS=--listen=127.0.0.1:7040 unit=/lib/systemd/system/trunkline-office.service as_unit ExecStart "" 2>/run/office.log &
timeout 30 sh -c "until trunkline status --config $config | grep -Eq '^berlin +east +1 '; do sleep 0.5; done" || { cat /run/office.log && exit 1; }
echo 'regoins: []' >>$config
if as_unit ExecReload east-1; then
	echo "a reload of a bad file succeeds" >&2
	exit 1
fi

dpkg --install "$deb" # an upgrade
kill -0 "$MAINPID"
dpkg --purge trunkline
[[ ! -e /usr/bin/trunkline && -s /etc/trunkline/cluster.key && -s /var/lib/trunkline/east-1/sessions.log ]]
echo "installed, ran, reloaded, upgraded and purged"
