package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
	"unsafe"

	"trellis/audit/api"
)

const imageSize = "2G" // sparse

// Disk holds a server's data: a plain directory, or an ext4 file system of its own on a loop
// device. Only the latter can fill up, fail or lose power.
type Disk struct {
	root    string
	mounted bool
}

func (d *Disk) data() string    { return filepath.Join(d.root, "data") }
func (d *Disk) staged() string  { return filepath.Join(d.root, "staged") }
func (d *Disk) ballast() string { return filepath.Join(d.root, "ballast") }
func (d *Disk) image() string   { return d.root + ".img" }
func (d *Disk) backup() string  { return d.root + ".old" }

func run(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}

func (d *Disk) create(own bool) error {
	if err := os.Mkdir(d.root, 0o755); err != nil || !own {
		return err
	}
	if err := run("mkfs.ext4", "-q", "-m0", "-b4096", d.image(), imageSize); err != nil {
		return err
	}
	return d.mount()
}

func (d *Disk) mount() error {
	err := run("mount", "-o", "loop,noinit_itable", d.image(), d.root)
	d.mounted = err == nil
	return err
}

func (d *Disk) unmount() error {
	if !d.mounted {
		return nil
	}
	// The kernel may hold a killed process's files for a moment longer.
	err := api.Await(10*time.Second, func() error { return run("umount", d.root) })
	if d.mounted = err != nil; d.mounted {
		return err
	}
	// Until the loop device is released, a mount would revive the old file system.
	return api.Await(30*time.Second, func() error {
		devices, err := exec.Command("losetup", "-j", d.image()).Output()
		if len(devices) > 0 {
			return fmt.Errorf("still attached: %s", devices)
		}
		return err
	})
}

func (d *Disk) destroy() error {
	if err := d.unmount(); err != nil {
		return err
	}
	return run("rm", "-rf", d.root, d.image(), d.backup())
}

// Wipe removes all the data.
func (d *Disk) Wipe() error { return os.RemoveAll(d.data()) }

// BackUp copies the data, replacing any earlier copy. The server must be frozen or down.
func (d *Disk) BackUp() error {
	if err := os.RemoveAll(d.backup()); err != nil {
		return err
	}
	return run("cp", "-a", d.data(), d.backup())
}

// HasBackup reports whether there is a copy to restore.
func (d *Disk) HasBackup() bool {
	_, err := os.Stat(d.backup())
	return err == nil
}

// Restore puts the copy in place of the data.
func (d *Disk) Restore() error {
	if err := d.Stage(); err != nil {
		return err
	}
	return d.Swap()
}

// RollBack is a Restore that the server cannot see, like that of a whole volume: it leaves alone the
// one file by which a copy is told from the original. The copy must be of this very directory.
func (d *Disk) RollBack() error {
	if err := run("find", d.data(), "-mindepth", "1", "-not", "-name", "identity", "-delete"); err != nil {
		return err
	}
	if err := run("find", d.backup(), "-mindepth", "1", "-maxdepth", "1", "-not", "-name", "identity", "-exec", "cp", "-a", "-t", d.data(), "{}", "+"); err != nil {
		return err
	}
	return run("sync", "-f", d.data())
}

// Stage does the slow half of Restore, and may be done while the server runs.
func (d *Disk) Stage() error {
	if err := run("cp", "-a", d.backup(), d.staged()); err != nil {
		return err
	}
	return run("sync", "-f", d.staged())
}

// Swap does the rest.
func (d *Disk) Swap() error {
	if err := d.Wipe(); err != nil {
		return err
	}
	if err := os.Rename(d.staged(), d.data()); err != nil {
		return err
	}
	return run("sync", d.root)
}

// AwaitNewFile reports whether the server made a file in time, and returns as soon as it has.
func (d *Disk) AwaitNewFile(patience time.Duration) bool {
	known := map[string]bool{}
	for end, first := time.Now().Add(patience), true; time.Now().Before(end); first = false {
		entries, _ := os.ReadDir(d.data()) // an error shows as no new file
		for _, entry := range entries {
			if !first && !known[entry.Name()] {
				return true
			}
			known[entry.Name()] = true
		}
		time.Sleep(time.Millisecond)
	}
	return false
}

// Damage flips a few bytes in each of about a third of the files.
func (d *Disk) Damage(random *rand.Rand) error {
	return filepath.WalkDir(d.data(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && random.Intn(3) == 0 {
			err = flipBytes(path, random)
		}
		if errors.Is(err, fs.ErrNotExist) { // a running server removed it
			return nil
		}
		return err
	})
}

func flipBytes(path string, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	for flips := 1 + random.Intn(4); flips > 0; flips-- {
		at, b := random.Int63n(info.Size()), []byte{0}
		if _, err := file.ReadAt(b, at); err != nil {
			return err
		}
		b[0] ^= byte(1 + random.Intn(255))
		if _, err := file.WriteAt(b, at); err != nil {
			return err
		}
	}
	return file.Sync()
}

// Fill takes all the free space.
func (d *Disk) Fill() error {
	file, err := os.Create(d.ballast())
	if err != nil {
		return err
	}
	defer file.Close()
	for end, step := int64(0), int64(1<<30); step >= 4096; {
		switch err := syscall.Fallocate(int(file.Fd()), 0, end, step); err {
		case nil:
			end += step
		case syscall.ENOSPC:
			step /= 2
		case syscall.EINTR:
		default:
			return err
		}
	}
	return nil
}

// Free undoes Fill, durably: a power cut soon afterwards must not bring the ballast back.
func (d *Disk) Free() error {
	if err := os.Remove(d.ballast()); err != nil {
		return err
	}
	root, err := os.Open(d.root)
	if err != nil {
		return err
	}
	defer root.Close()
	return root.Sync()
}

// Fail shuts the file system down without flushing anything. What was not synced is lost, as in
// a power cut, and every later write or sync is an error.
func (d *Disk) Fail() error {
	const ext4Shutdown = 0x8004587d
	noLogFlush := uint32(2)
	root, err := os.Open(d.root)
	if err != nil {
		return err
	}
	defer root.Close()
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, root.Fd(), ext4Shutdown, uintptr(unsafe.Pointer(&noLogFlush))); errno != 0 {
		return errno
	}
	return nil
}

// Remount undoes Fail. The server must be down.
func (d *Disk) Remount() error {
	if err := d.unmount(); err != nil {
		return err
	}
	return d.mount()
}
