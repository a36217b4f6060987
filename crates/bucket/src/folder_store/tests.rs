use std::fs::File;

use super::files::SYNCED;
use super::*;
use crate::MemoryStore;

#[tokio::test]
async fn every_folder_in_which_a_name_is_made_or_removed_is_synced() {
    let disk = tempfile::tempdir().unwrap();
    let assert_synced = |folders: &[&str]| {
        let ours = Vec::from_iter(SYNCED.lock().extract_if(.., |it| it.starts_with(&disk)));
        assert!(folders.iter().all(|it| ours.contains(&disk.path().join(it))), "{ours:?}");
    };
    let files = FolderStore::new(&disk.path().join("new/root")).unwrap();
    files.put("a/b/1", "rows".into(), Precondition::Absent).await.unwrap();
    assert_synced(&["", "new", "new/root", "new/root/a", "new/root/a/b"]);
    files.put("a/2", "rows".into(), Precondition::Absent).await.unwrap();
    assert_synced(&["new/root/a"]);
    files.delete(&["a/b/1".into()]).await.unwrap();
    assert_synced(&["new/root/a"]);
}

#[tokio::test]
async fn a_put_that_finds_its_file_there_syncs_it() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("a"), "rows").unwrap();
    let files = FolderStore::new(folder.path()).unwrap();
    let put = files.put("a", "rows".into(), Precondition::Absent).await;
    assert!(matches!(put, Err(StoreError::Refused)) && SYNCED.lock().contains(folder.path()));
}

#[tokio::test]
async fn a_file_that_a_folder_can_never_take_is_a_lasting_error() {
    let folder = tempfile::tempdir().unwrap();
    let files = FolderStore::new(folder.path()).unwrap();
    let put = files.put(&"a".repeat(300), "rows".into(), Precondition::None).await;
    assert!(matches!(put, Err(StoreError::Unacceptable(_))), "{put:?}");
    for kind in [ErrorKind::FileTooLarge, ErrorKind::QuotaExceeded] {
        let failed = files.run::<()>(move |_| Err(kind.into())).await;
        assert!(matches!(failed, Err(StoreError::Unacceptable(_))), "{failed:?}");
    }
}

/// NFS shows other machines only the locks on files.
#[tokio::test]
async fn a_file_that_another_machine_has_locked_is_neither_swapped_nor_deleted() {
    let folder = tempfile::tempdir().unwrap();
    let (files, keys) = (FolderStore::new(folder.path()).unwrap(), ["a".into()]);
    let tag = files.put("a", "old".into(), Precondition::Absent).await.unwrap();
    let other = File::open(folder.path().join("a")).unwrap();
    other.lock().unwrap();
    assert!(files.put("a", "new".into(), Precondition::Matches(tag)).await.is_err());
    assert!(files.delete(&keys).await.is_err());
}

#[tokio::test]
async fn a_swap_of_a_large_file_that_has_changed_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let files = FolderStore::new(folder.path()).unwrap();
    let put = |byte, when| files.put("a", vec![byte; 2 << 20].into(), when);
    put(1, Precondition::Absent).await.unwrap();
    let old = Precondition::Matches(files.get("a", None).await.unwrap().unwrap().tag);
    put(2, old.clone()).await.unwrap();
    assert!(matches!(put(3, old).await, Err(StoreError::Refused)));
}

#[tokio::test]
async fn a_folder_lists_reads_and_swaps_as_a_bucket_does() {
    let folder = tempfile::tempdir().unwrap();
    let (files, bucket) = (FolderStore::new(folder.path()).unwrap(), MemoryStore::new());
    let keys = ["d/a/1", "d/a/2", "d/a.b/1", "d/a0/1", "d/a-/1", "e"].map(String::from);
    for key in &keys {
        files.put(key, key.clone().into(), Precondition::Absent).await.unwrap();
        bucket.put(key, key.clone().into(), Precondition::Absent).await.unwrap();
    }
    for prefix in ["", "d/", "d/a", "d/a/", "x/"] {
        for after in [None, Some("d/a"), Some("d/a/"), Some("d/a/1"), Some("d/a.b/1")] {
            let expected = bucket.list(prefix, after, 3).await.unwrap();
            assert_eq!(files.list(prefix, after, 3).await.unwrap(), expected);
        }
    }
    assert_eq!(files.get("d/a/2", Some(2..99)).await.unwrap().unwrap().body, "a/2");

    let old = Precondition::Matches(files.get("e", None).await.unwrap().unwrap().tag);
    files.put("e", "new".into(), old.clone()).await.unwrap();
    for when in [old, Precondition::Absent] {
        assert!(matches!(files.put("e", "newer".into(), when).await, Err(StoreError::Refused)));
    }
    files.delete(&keys).await.unwrap();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn a_file_whose_writer_died_before_the_last_sync_is_synced_before_it_is_read() {
    let folder = tempfile::tempdir().unwrap();
    let files = FolderStore::for_cluster(folder.path()).unwrap();
    let was_synced_by_a_read = async || {
        SYNCED.lock().remove(folder.path());
        files.get("a", None).await.unwrap().unwrap();
        SYNCED.lock().contains(folder.path())
    };
    files.put("a", "rows".into(), Precondition::Absent).await.unwrap();
    assert!(!was_synced_by_a_read().await);
    let mut partial = create_partial(folder.path()).unwrap();
    partial.write_all(b"newer rows").unwrap();
    partial.persist(folder.path().join("a")).unwrap();
    assert!(was_synced_by_a_read().await);
}

#[tokio::test]
async fn a_clusters_listing_hides_partial_files_and_removes_those_of_dead_writers() {
    let folder = tempfile::tempdir().unwrap();
    let files = FolderStore::for_cluster(folder.path()).unwrap();
    let [(_writer, live), (dead_writer, dead)] =
        [(); 2].map(|()| create_partial(folder.path()).unwrap().keep().unwrap());
    dead_writer.unlock().unwrap();
    assert_eq!(files.list("", None, 9).await.unwrap(), []);
    assert!(live.exists() && !dead.exists());
}

#[test]
fn a_write_that_is_under_way_as_the_folder_is_moved_does_not_make_it_again() {
    let folder = tempfile::tempdir().unwrap();
    let root = folder.path().join("moved/store");
    let put = |key, has_existed| {
        let target = Target { layout: Layout::Archive, root: &root, path: &root.join(key) };
        super::write((&target, has_existed), (b"rows", None), &Precondition::None).is_ok()
    };
    assert!(!put("a/b/c", true) && !put("c", true) && !folder.path().join("moved").exists());
    assert!(put("a/b/c", false) && put("d/e/f", true));
}

/// It has tested its precondition, and has all the locks that a writer takes.
#[tokio::test]
async fn a_paused_writer_holds_up_nobody_and_overwrites_nothing_when_it_wakes() {
    let folder = tempfile::tempdir().unwrap();
    let files = FolderStore::for_cluster(folder.path()).unwrap();
    let old =
        Precondition::Matches(files.put("a", "old".into(), Precondition::Absent).await.unwrap());
    let (root, when) = (files.root.clone(), old.clone());
    let ((pause, paused), (wake, woken)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel());
    let sleeper = std::thread::spawn(move || {
        let holds = || Ok(pause.send(()).is_ok() && woken.recv() == Ok(()));
        let target = Target { layout: Layout::Cluster, root: &root, path: &root.join("a") };
        target.replace(create_partial(&root)?, &when, holds)
    });
    paused.recv().unwrap();
    files.put("b", "other".into(), Precondition::Absent).await.unwrap();
    files.delete(&["b".into()]).await.unwrap();
    files.put("a", "new".into(), old).await.unwrap();
    wake.send(()).unwrap();
    assert!(sleeper.join().unwrap().is_err());
    assert_eq!(files.get("a", None).await.unwrap().unwrap().body, "new");
    assert_eq!(files.list("", None, 9).await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_cluster_waits_for_an_earlier_build_that_has_locked_the_folder() {
    let folder = tempfile::tempdir().unwrap();
    let (files, earlier) =
        (FolderStore::for_cluster(folder.path()).unwrap(), File::open(&folder).unwrap());
    earlier.lock().unwrap();
    assert!(files.put("a", "rows".into(), Precondition::Absent).await.is_err());
}

#[tokio::test]
async fn of_a_clusters_writers_that_create_or_swap_at_once_only_one_succeeds() {
    let folder = tempfile::tempdir().unwrap();
    let (files, mut when) =
        (FolderStore::for_cluster(folder.path()).unwrap(), Precondition::Absent);
    for round in 0..50 {
        let put = |writer| files.put("a/b", format!("{round} {writer}").into(), when.clone());
        let tags =
            Vec::from_iter(futures::future::join_all((0..8).map(put)).await.into_iter().flatten());
        let stored = files.get("a/b", None).await.unwrap().unwrap().tag;
        assert!(tags.len() <= 1 && tags.iter().all(|tag| *tag == stored), "{tags:?}");
        when = Precondition::Matches(stored);
    }
}

#[test]
fn a_second_copy_is_a_link_only_to_a_file_that_has_the_same_bytes() {
    use std::os::unix::fs::MetadataExt;
    let folder = tempfile::tempdir().unwrap();
    let (root, first) = (folder.path(), folder.path().join("first"));
    fs::write(&first, "rows").unwrap();
    let target = Target { layout: Layout::Cluster, root, path: &root.join("second") };
    let put = |body| super::write((&target, true), (body, Some(&first)), &Precondition::Absent);
    assert!(put(b"others").is_err() && put(b"rows").unwrap().is_some());
    assert_eq!(fs::metadata(target.path).unwrap().nlink(), 2);
}

#[tokio::test]
async fn a_clusters_folder_has_one_name_before_and_after_it_is_created() {
    let disk = tempfile::tempdir().unwrap();
    std::fs::create_dir_all(disk.path().join("real/deep")).unwrap();
    std::os::unix::fs::symlink("real/deep", disk.path().join("link")).unwrap();
    for path in ["link/new/store", "link/../other"] {
        let first = FolderStore::for_cluster(&disk.path().join(path)).unwrap();
        first.put("a", "rows".into(), Precondition::Absent).await.unwrap();
        assert_eq!(*first.root, disk.path().join(path).canonicalize().unwrap());
    }
}

#[tokio::test]
async fn all_that_is_made_in_a_folder_belongs_to_its_owner() {
    use std::os::unix::fs::{MetadataExt, chown};
    let disk = tempfile::tempdir().unwrap();
    // Only root can give it away.
    let _ = chown(&disk, Some(4321), None);
    let files = FolderStore::for_cluster(disk.path()).unwrap();
    for body in ["first", "second"] {
        files.put("a/b/1", body.into(), Precondition::None).await.unwrap();
    }
    let (owner, mut paths) = (disk.path().metadata().unwrap().uid(), vec![disk.path().to_owned()]);
    while let Some(path) = paths.pop() {
        assert_eq!(path.metadata().unwrap().uid(), owner, "{path:?}");
        paths.extend(path.read_dir().into_iter().flatten().map(|it| it.unwrap().path()));
    }
}

#[tokio::test]
async fn a_folder_that_has_only_been_probed_is_empty_as_an_archive() {
    let disk = tempfile::tempdir().unwrap();
    let files = FolderStore::for_cluster(disk.path()).unwrap();
    for body in ["first", "second"] {
        files.put("probes/a", body.into(), Precondition::None).await.unwrap();
    }
    files.delete(&["probes/a".into()]).await.unwrap();
    assert!(FolderStore::new(disk.path()).unwrap().list("", None, 10).await.unwrap().is_empty());
}
