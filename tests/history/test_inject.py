"""Checks that the injector's corruption changes the files that it selects."""

from random import Random

from inject import corrupt_files


def test_corruption_changes_one_byte_of_each_matching_file(tmp_path):
    for name in ("a.log", "b.log", "c.segment"):
        (tmp_path / name).write_bytes(bytes(100))
    (tmp_path / "empty.log").touch()
    corrupt_files(tmp_path, "*.log", Random(1))
    zero_counts = {path.name: path.read_bytes().count(0) for path in tmp_path.iterdir()}
    assert zero_counts == {"a.log": 99, "b.log": 99, "c.segment": 100, "empty.log": 0}
