//! Takes from a replay process every right but computing and using its open pipes.

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, Signal};
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

/// What the engine, the allocator and the standard streams need.
const ALLOWED_SYSTEM_CALLS: &[libc::c_long] = &[
    #[cfg(target_arch = "x86_64")]
    libc::SYS_arch_prctl,
    libc::SYS_brk,
    libc::SYS_clock_gettime,
    libc::SYS_close,
    libc::SYS_exit_group,
    libc::SYS_futex,
    libc::SYS_getrandom,
    libc::SYS_madvise,
    libc::SYS_memfd_create,
    libc::SYS_mmap,
    libc::SYS_mprotect,
    libc::SYS_mremap,
    libc::SYS_munmap,
    libc::SYS_read,
    libc::SYS_rt_sigaction,
    libc::SYS_rt_sigprocmask,
    libc::SYS_rt_sigreturn,
    libc::SYS_sched_yield,
    libc::SYS_sigaltstack,
    libc::SYS_write,
];

/// Confines the calling process, which must have one thread.
pub(super) fn confine_process(niceness: i32) -> Result<()> {
    // If the validator has died already, the next read or write fails.
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    rustix::process::setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    rustix::process::setpriority_process(
        None,
        niceness.max(rustix::process::getpriority_process(None)?),
    )?;
    // When the host runs out of memory, the kernel kills this process first.
    std::fs::write("/proc/self/oom_score_adj", "1000").context("cannot set oom_score_adj")?;
    close_inherited_files().context("cannot close the inherited files")?;
    restrict_system_calls().context("cannot install the seccomp filter")
}

/// Closes all but the standard streams. The validator's parent may have passed a key as `/dev/fd/3`.
#[allow(unsafe_code, reason = "no owner exists for an inherited descriptor")]
fn close_inherited_files() -> Result<()> {
    let files = Vec::from_iter(procfs::process::Process::myself()?.fd()?.flatten());
    for file in files.into_iter().filter(|file| file.fd > libc::STDERR_FILENO) {
        // SAFETY: The process has one thread, which holds no open file. The descriptors that listed
        // the directory are closed already, so closing them fails.
        unsafe { libc::close(file.fd) };
    }
    Ok(())
}

/// Makes every other system call of the calling thread fail with `EPERM`.
fn restrict_system_calls() -> Result<()> {
    let rules = ALLOWED_SYSTEM_CALLS.iter().map(|&number| (number, Vec::new())).collect();
    let (refusal, architecture) =
        (SeccompAction::Errno(libc::EPERM as u32), std::env::consts::ARCH.try_into()?);
    let filter = SeccompFilter::new(rules, refusal, SeccompAction::Allow, architecture)?;
    Ok(seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{io::ErrorKind, sync::mpsc};

    #[test]
    fn filter_refuses_files_sockets_processes_and_signals() {
        let key_file = tempfile::NamedTempFile::new().unwrap();
        let (path, pid) = (key_file.path().to_owned(), rustix::process::getpid());
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            restrict_system_calls().unwrap();
            let errors = [
                std::fs::read(path).err(),
                std::os::unix::net::UnixDatagram::unbound().err(),
                std::process::Command::new("true").spawn().err(),
                rustix::process::test_kill_process(pid).err().map(Into::into),
            ];
            sender.send(errors.map(|error| error.map(|error| error.kind()))).unwrap();
            // The filter also refuses the exit of a single thread.
            loop {
                std::thread::park();
            }
        });
        assert_eq!(receiver.recv().unwrap(), [Some(ErrorKind::PermissionDenied); 4]);
    }
}
