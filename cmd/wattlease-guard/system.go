package main

import (
	"errors"
	"fmt"
	"hash/fnv"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/filelock"
)

// lock keeps every other guard from using a path, until this process unlocks it or dies.
func lock(path string) (unlock func(), err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path+".lock", os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := filelock.Take(file); err != nil {
		file.Close()
		if errors.Is(err, filelock.ErrHeld) {
			return nil, fmt.Errorf("a guard is running with %s; stop it first", path)
		}
		return nil, err
	}
	return func() { _ = filelock.Close(file) }, nil
}

// machineID returns a number that is not 0, and stays the same until this machine boots. The socket tells apart the nodes of one host.
func machineID(socket string) (uint64, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	hash := fnv.New64a()
	hash.Write(append(boot, socket...))
	return hash.Sum64() | 1, err
}

// notifyReady is sd_notify, after which systemd starts the units that run jobs.
func notifyReady() error {
	path := os.Getenv("NOTIFY_SOCKET")
	if path == "" {
		return nil
	}
	conn, err := net.Dial("unixgram", path)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Write([]byte("READY=1"))
	return err
}

// lockMemory keeps the guard from waiting for a page when jobs have filled the node's memory.
func lockMemory() error {
	// The first call brings in the program, and fails unless there is in effect no limit. The second
	// covers later memory only as it is used, since C libraries reserve far more than they touch.
	err := unix.Mlockall(unix.MCL_CURRENT)
	if err == nil {
		err = unix.Mlockall(unix.MCL_FUTURE | unix.MCL_ONFAULT)
	}
	if err != nil {
		return fmt.Errorf("its memory is not locked (%w); give it CAP_IPC_LOCK", err)
	}
	return nil
}
