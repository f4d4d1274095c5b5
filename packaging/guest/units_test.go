//go:build guest

package guest_test

import "testing"

// The guest is a whole cluster here, set up as docs/deploying.md says, so that every packaged unit runs in its sandbox.
func TestGuestRunsEveryUnit(t *testing.T) {
	t.Parallel()
	n := bootAlone(t, meter, i6300esb.load+"\n"+meter.options(), i6300esb.devices...)
	if enabled := n.run("ls /etc/systemd/system/*.wants | grep wattlease || true"); enabled != "" {
		t.Errorf("the first boot enabled %s", enabled)
	}
	n.run(`wattlease init /etc/wattlease --nodes n1 --cap 2kW --roots 127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003 \
			--type 'name=guest nodes=n1 boot=1.2kW'
		chown -R wattlease /etc/wattlease/*/
		install -d -o wattlease -m 700 /var/lib/wattlease
		for id in 1 2 3; do su -s /bin/sh wattlease -c "wattlease root --id $id --create --exit" & done
		wait
		systemctl enable --now wattlease-root@1 wattlease-root@2 wattlease-root@3 wattlease-manager@1 wattlease-guard wattlease-node`)
	await(t, "the guest has a lease", func() bool { return n.limitNow() > n.floor+100 && n.limitNow() <= 2000 })

	// Slurm has no jobs, so the reconciliation must end the one that the roots know.
	n.run(writeFile("/usr/bin/squeue", "#!/bin/sh") + `chmod +x /usr/bin/squeue
		echo 'u slurm -' | systemd-sysusers -
		wattlease token create slurm --role scheduler --timeout 1m >slurm.token
		install -o slurm -m 600 slurm.token /etc/wattlease/slurm.token
		wattlease job start 4711 n1 --token-file /etc/wattlease/slurm.token --timeout 1m
		systemctl enable --now wattlease-slurm-reconcile.timer
		while jobs=$(wattlease job list --timeout 1m); echo "$jobs" | grep -q 4711; do sleep 2; done`)
	if at, failed := n.when("Failed with result"); failed {
		t.Errorf("a unit failed at %v", at)
	}
}
