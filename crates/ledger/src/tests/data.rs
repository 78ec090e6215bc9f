//! The packs and indexes of datasets and data files.

use super::storage::start_claimed_job;
use super::support::*;
use crate::schema::RetentionTimers;
use gerdt_types::data::*;
use gerdt_types::storage::*;
use gerdt_vm::DataCommitment;

pub const DATA_GROUP: u64 = FIRST_DATA_NUMBER / GROUP_SIZE;
const FILE: DataCommitment = DataCommitment { root: Hash([9; 32]), length_bytes: 5000 };

pub fn create_pack(root_byte: u8, shard_count: u16) -> DataEncoding {
    let shards = ShardCommitment { shard_count, root: Hash([root_byte; 32]) };
    DataEncoding { indexed_name: None, content_root: Hash([7; 32]), size_bytes: 5008, shards }
}

fn create_index(name: DataName, root_byte: u8) -> DataEncoding {
    DataEncoding { indexed_name: Some(name), ..create_pack(root_byte, 4) }
}

pub fn create_data_acknowledgement(generation: u64, bits: u64) -> Action {
    Action::AcknowledgeShards { generation, groups: vec![(DATA_GROUP, bits)] }
}

pub fn create_data_verdict(valid_bits: u64, invalid_bits: u64) -> Action {
    Action::AttestEncodings { group_index: DATA_GROUP, valid_bits, invalid_bits }
}

impl TestChain {
    fn apply_as_validators(&mut self, indexes: &[usize], action: Action) {
        indexes
            .iter()
            .for_each(|&index| _ = self.apply_action(get_validator(index), action.clone()));
    }

    fn store_data(&mut self, encodings: Vec<DataEncoding>) {
        self.apply_action(SUBMITTER, Action::RegisterData(encodings));
        self.advance_blocks(1);
        self.apply_as_validators(&[0, 1, 2], create_data_acknowledgement(0, u64::MAX));
        self.apply_as_validators(&[0, 1], create_data_verdict(u64::MAX, 0));
    }
}

#[test]
fn a_job_may_name_data_only_once_validators_have_checked_its_index() {
    assert_job_awaits_index(DataName::File(FILE), Some(FILE), None);
    assert_job_awaits_index(DataName::Dataset(FILE.root), None, Some(FILE.root));
}

fn assert_job_awaits_index(name: DataName, data: Option<DataCommitment>, dataset: Option<Hash>) {
    let mut chain = TestChain::new(create_genesis(4));
    let elf = gerdt_vm::assembler::build_extended_elf(&gerdt_vm::assembler::exit_program(0), &[]);
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.advance_blocks(1);
    let jobs = vec![JobSpec { data, dataset, ..create_job_spec(0, hash_program(&elf), 1000) }];
    chain.apply_action(
        SUBMITTER,
        Action::CreateBatch(BatchSpec {
            machine_version: gerdt_vm::MACHINE_VERSION,
            ..create_batch_spec("data", &jobs, &[])
        }),
    );
    let addition = Action::AddJobs { batch: 0, first_index: 0, jobs };
    // A false index is registered first, and is dispersed too.
    let indexes = [0, 1].map(|root_byte| create_index(name, root_byte));
    chain.apply_action(get_sybil(0), Action::RegisterData(vec![indexes[0]]));
    chain.apply_action(SUBMITTER, Action::RegisterData(vec![indexes[1]]));
    chain.assert_refused(get_validator(0), create_data_verdict(0b11, 0), Refusal::Duplicate);
    let verdicts = [(0, 0b01, 0b10), (1, 0b10, 0b01), (2, 0b10, 0b01)];
    let verdicts =
        verdicts.map(|(index, valid, invalid)| (index, create_data_verdict(valid, invalid)));
    let acknowledgements = [0, 1, 2].map(|index| (index, create_data_acknowledgement(0, 0b11)));
    for (index, action) in acknowledgements.into_iter().chain(verdicts) {
        chain.assert_refused(SUBMITTER, addition.clone(), Refusal::UnknownData(FILE.root));
        chain.apply_action(get_validator(index), action);
    }
    chain.apply_action(SUBMITTER, addition);
    let expected = FIRST_DATA_NUMBER + 1;
    assert_eq!(chain.list_rows::<DataEncodings>(&()), [(indexes[1].compute_id(), expected)]);
    assert_eq!(chain.get_row::<DataIndexes>(&name.compute_key()), expected);
}

#[test]
fn a_registration_pays_once_for_each_new_encoding() {
    let (mut chain, packs) =
        (TestChain::new(create_genesis(4)), [0, 1].map(|id| create_pack(id, 4)));
    let mut register = |encodings: &[DataEncoding]| {
        let balance = chain.get_account(SUBMITTER).balance;
        chain.apply_action(SUBMITTER, Action::RegisterData(encodings.into()));
        balance.0 - chain.get_account(SUBMITTER).balance.0
    };
    assert_eq!([register(&[packs[0], packs[0]]), register(&packs)], [64 + 1; 2]);
    chain.assert_refused(SUBMITTER, Action::RegisterData(packs.into()), Refusal::Duplicate);
    let index = create_index(DataName::File(FILE), 0);
    for encodings in [
        vec![],
        vec![index; MAX_REGISTERED_COUNT + 1],
        vec![create_pack(2, 3)],
        vec![create_pack(2, 5)],
        vec![DataEncoding { size_bytes: 0, ..packs[0] }],
        vec![DataEncoding { size_bytes: MAX_PACK_BYTES + 1, ..packs[0] }],
        vec![DataEncoding { size_bytes: MAX_INDEX_BYTES + 1, ..index }],
    ] {
        assert!(chain.submit_action(SUBMITTER, Action::RegisterData(encodings)).is_err());
    }
    assert_eq!(chain.list_rows::<Encodings>(&()).len(), 2);
}

#[test]
fn an_abandoned_pack_expires_but_a_dispersed_one_outlives_every_result() {
    let (mut chain, abandoned) = (start_claimed_job(1), create_pack(2, 4));
    chain.store_data(vec![create_pack(0, 4)]);
    chain.apply_action(SUBMITTER, Action::RegisterData(vec![create_pack(1, 4), abandoned]));
    chain.apply_as_validators(&[0, 1, 2], create_data_acknowledgement(0, 0b010));
    chain.apply_as_validators(&[0], create_data_acknowledgement(0, 0b100));
    chain.wait_for_settlement();
    chain.advance_blocks(260);
    chain.height += DATA_UPLOAD_BLOCKS;
    chain.advance_blocks(2);
    let numbers =
        chain.list_rows::<Encodings>(&()).into_iter().map(|row| row.0 - FIRST_DATA_NUMBER);
    assert_eq!(Vec::from_iter(numbers), [0, 1]);
    assert_eq!(chain.list_rows::<RetentionTimers>(&()), []);
    assert_eq!(chain.list_rows::<AcknowledgementGroups>(&()), []);

    // Validators may have deleted its shards, so their acknowledgements must not count again.
    chain.apply_action(SUBMITTER, Action::RegisterData(vec![abandoned]));
    chain.assert_refused(
        get_validator(1),
        create_data_acknowledgement(0, 0b100),
        Refusal::Duplicate,
    );
}

#[test]
fn an_owner_has_a_bounded_list_of_its_latest_datasets() {
    let mut chain = TestChain::new(create_genesis(4));
    let create_dataset = |byte| create_index(DataName::Dataset(Hash([byte; 32])), 0);
    chain.store_data((0..10).map(create_dataset).collect());
    let second_index = create_index(DataName::Dataset(Hash([9; 32])), 1);
    chain.store_data(vec![second_index, create_index(DataName::File(FILE), 0)]);
    let expected = Vec::from_iter((2..10).rev().map(|offset| FIRST_DATA_NUMBER + offset));
    assert_eq!(chain.list_rows::<RecentDatasets>(&()), [(SUBMITTER, expected)]);
}

/// Every block is audited, which checks the supply and the indexes. One validator may lie.
#[test]
fn fuzzed_uploads_store_only_what_an_honest_validator_has_checked() {
    use rand::RngExt;
    let count_bad_stored = |liar_count: usize| {
        let bad_count = std::sync::atomic::AtomicUsize::new(0);
        gerdt_fuzz::run_seeds(40, |rng| {
            let (mut chain, mut stored_rows) = (TestChain::new(create_genesis(4)), Vec::new());
            for _ in 0..60 {
                let index = rng.random_range(0..4);
                let (bits, generation) = (rng.random(), rng.random_range(0..2));
                let rows = chain.list_rows::<Encodings>(&());
                let is_good = |row: &&(u64, ResultEncoding)| row.1.shards.root.0[0] < 4;
                let good_bits: u64 =
                    rows.iter().filter(is_good).map(|row| get_group_bit(row.0)).sum();
                let (signer, action) = match rng.random_range(0..10) {
                    0..2 => {
                        let name = DataName::Dataset(Hash([rng.random_range(0..2); 32]));
                        let encoding = create_pack(rng.random_range(0..8), 4);
                        let indexed_name = rng.random::<bool>().then_some(name);
                        (
                            SUBMITTER,
                            Action::RegisterData(vec![DataEncoding { indexed_name, ..encoding }]),
                        )
                    }
                    2..6 => (get_validator(index), create_data_acknowledgement(generation, bits)),
                    6..9 if index < liar_count => {
                        (get_validator(index), create_data_verdict(bits, !bits))
                    }
                    6..9 => (get_validator(index), create_data_verdict(good_bits, !good_bits)),
                    _ => {
                        let withdrawal =
                            Withdrawal { generation, groups: vec![(DATA_GROUP, bits)] };
                        (get_validator(index), Action::WithdrawAcknowledgements(withdrawal))
                    }
                };
                let transactions = vec![chain.create_transaction(signer, signer, action)];
                chain.end_block(chain.get_proposer(), ALL_DRAINED, transactions);
                chain.height += if rng.random_ratio(1, 30) { DATA_UPLOAD_BLOCKS } else { 0 };
                let rows = chain.list_rows::<Encodings>(&());
                assert!(stored_rows.iter().all(|row| rows.contains(row)), "a stored row changed");
                stored_rows = Vec::from_iter(rows.into_iter().filter(|row| row.1.is_stored()));
            }
            let bad_rows = stored_rows.iter().filter(|row| row.1.shards.root.0[0] >= 4);
            bad_count.fetch_add(bad_rows.count(), std::sync::atomic::Ordering::Relaxed);
        });
        bad_count.into_inner()
    };
    assert_eq!(count_bad_stored(1), 0);
    assert!(count_bad_stored(2) > 0, "the check must fail with f+1 liars");
}
