//! The OpenAPI document. Its schemas are derived from the types that the handlers serialize.
//!
//! `clients/python/tests/test_openapi.py` compares it with the routes and with real replies.

use crate::metrics::METRICS_PATH;
use axum::{Router, http::header::CONTENT_TYPE, routing::get};
use bytes::Bytes;
use gerdt_types::game::{MAILBOX_PATH, MOVES_PATH, MailboxPage, MailboxQuery, SignedMove};
use gerdt_types::{
    Hash, PROTOCOL_VERSION, PendingReceipt,
    api::{
        Admission, BINARY_CONTENT_TYPE, CONNECTION_PATH, ErrorReply, NodeStatus, QUERY_PATH, Query,
        QueryReply, RECEIPT_PATH, STATUS_PATH, Submission, TRANSACTIONS_PATH,
        VALIDATOR_CHANGES_PATH, VALIDATOR_CHANGES_UPLOAD_PATH,
    },
    certificate::FinalityProof,
    start_state::{START_STATE_PATH, StateChunk, StateChunkReply},
    storage::{
        CHUNK_DOWNLOAD_PATH, ChunkId, EncodingNumber, RESULT_OFFER_PATH, RESULT_UPLOAD_PATH,
        ResultOffer, ResultUpload, SHARD_DOWNLOAD_PATH, SHARD_OFFER_PATH, SHARD_UPLOAD_PATH,
        ShardOffer, ShardUpload,
    },
};
use schemars::{JsonSchema, SchemaGenerator, generate::SchemaSettings};
use serde_json::{Map, Value, json};

const OPENAPI_PATH: &str = "/v1/openapi.json";
const JSON_CONTENT_TYPE: &str = "application/json";

/// Returns a body's schema for each media type, and adds the types it names to the generator.
type DescribeBody = fn(&mut SchemaGenerator) -> Value;

struct Endpoint {
    path: &'static str,
    operation_id: &'static str,
    summary: &'static str,
    /// Present for `POST`, absent for `GET`.
    request: Option<DescribeBody>,
    reply: DescribeBody,
    reply_description: &'static str,
}

const ENDPOINTS: &[Endpoint] = &[
    Endpoint {
        path: QUERY_PATH,
        operation_id: "query_state",
        summary: "Read key ranges of a certified state, optionally waiting for a change",
        request: Some(describe_either_encoding::<Query>),
        reply: describe_either_encoding::<QueryReply>,
        reply_description: "Rows with range proofs and a finalization certificate",
    },
    Endpoint {
        path: TRANSACTIONS_PATH,
        operation_id: "submit_transactions",
        summary: "Add signed transactions to the mempool",
        request: Some(describe_either_encoding::<Submission>),
        reply: describe_either_encoding::<Vec<Admission>>,
        reply_description: "One unproven admission per transaction",
    },
    Endpoint {
        path: RECEIPT_PATH,
        operation_id: "get_receipt",
        summary: "Get the signed receipt for the pending challenge with the given identifier",
        request: Some(describe_either_encoding::<Hash>),
        reply: describe_either_encoding::<Option<PendingReceipt>>,
        reply_description: "The receipt, or null if the validator has saved no such challenge",
    },
    Endpoint {
        path: MOVES_PATH,
        operation_id: "post_moves",
        summary: "Give this validator moves to relay",
        request: Some(describe_either_encoding::<Vec<SignedMove>>),
        reply: describe_binary,
        reply_description: "Empty",
    },
    Endpoint {
        path: MAILBOX_PATH,
        operation_id: "wait_for_moves",
        summary: "Wait for the moves that are addressed to a worker",
        request: Some(describe_either_encoding::<MailboxQuery>),
        reply: describe_either_encoding::<MailboxPage>,
        reply_description: "The latest move of each opponent, which the worker verifies",
    },
    Endpoint {
        path: VALIDATOR_CHANGES_PATH,
        operation_id: "list_validator_changes",
        summary: "List the validator set changes that follow the given number of known ones",
        request: Some(describe_either_encoding::<u32>),
        reply: describe_either_encoding::<Vec<FinalityProof>>,
        reply_description: "The next few changes, oldest first; empty if there are no more",
    },
    Endpoint {
        path: VALIDATOR_CHANGES_UPLOAD_PATH,
        operation_id: "upload_validator_changes",
        summary: "Give this validator the consecutive validator set changes that it lacks",
        request: Some(describe_either_encoding::<Vec<FinalityProof>>),
        reply: describe_either_encoding::<u32>,
        reply_description: "The number of changes that the validator knows",
    },
    Endpoint {
        path: STATUS_PATH,
        operation_id: "get_status",
        summary: "Get this validator's state",
        request: None,
        reply: describe_json::<NodeStatus>,
        reply_description: "An unproven report",
    },
    Endpoint {
        path: CONNECTION_PATH,
        operation_id: "refresh_connection",
        summary: "Establish this connection with a credential, or keep it from being idle",
        request: None,
        reply: describe_binary,
        reply_description: "Empty",
    },
    Endpoint {
        path: START_STATE_PATH,
        operation_id: "upload_start_state",
        summary: "Upload a part of the start state of a segment that this validator replays",
        request: Some(describe_either_encoding::<StateChunk>),
        reply: describe_either_encoding::<StateChunkReply>,
        reply_description: "What the validator expects next",
    },
    Endpoint {
        path: RESULT_OFFER_PATH,
        operation_id: "offer_result",
        summary: "Ask whether to upload a result, and reserve the capacity for it",
        request: Some(describe_either_encoding::<ResultOffer>),
        reply: describe_binary,
        reply_description: "One byte: 0 to upload the result, 1 if the validator does not need it",
    },
    Endpoint {
        path: RESULT_UPLOAD_PATH,
        operation_id: "upload_result",
        summary: "Upload a result that a claim has committed to",
        request: Some(describe_either_encoding::<ResultUpload>),
        reply: describe_binary,
        reply_description: "Empty, once 2f+1 holders have accepted their shards",
    },
    Endpoint {
        path: SHARD_OFFER_PATH,
        operation_id: "offer_shards",
        summary: "Ask which shards to upload, and reserve the capacity for them",
        request: Some(describe_either_encoding::<ShardOffer>),
        reply: describe_binary,
        reply_description: "The numbers of the offered encodings whose shards the validator lacks",
    },
    Endpoint {
        path: SHARD_UPLOAD_PATH,
        operation_id: "upload_shards",
        summary: "Upload shards that are assigned to this validator",
        request: Some(describe_either_encoding::<ShardUpload>),
        reply: describe_binary,
        reply_description: "Empty",
    },
    Endpoint {
        path: SHARD_DOWNLOAD_PATH,
        operation_id: "download_shards",
        summary: "Download this validator's shards of the encodings with the given numbers",
        request: Some(describe_either_encoding::<Vec<EncodingNumber>>),
        reply: describe_binary,
        reply_description: "The Borsh encoding of `Vec<Vec<Shard>>`, with one list per number",
    },
    Endpoint {
        path: CHUNK_DOWNLOAD_PATH,
        operation_id: "download_data_chunk",
        summary: "Download a chunk of a data file",
        request: Some(describe_either_encoding::<ChunkId>),
        reply: describe_binary,
        reply_description: "The chunk's length as a little-endian u32, then its bytes",
    },
    Endpoint {
        path: gerdt_types::archive::PAGE_DOWNLOAD_PATH,
        operation_id: "download_archive_pages",
        summary: "Download the pages of the archive that have the given hashes",
        request: Some(describe_either_encoding::<Vec<gerdt_types::Hash>>),
        reply: describe_binary,
        reply_description: "The Borsh encoding of `Vec<Option<Vec<u8>>>`, with one item per hash",
    },
    Endpoint {
        path: crate::follower::BLOCKS_PATH,
        operation_id: "download_blocks",
        summary: "Download the final blocks from the given height, waiting up to 2 s for the first",
        request: Some(describe_either_encoding::<gerdt_types::Height>),
        reply: describe_binary,
        reply_description: "The Borsh encoding of `Vec<(Vec<Vec<u8>>, Certificate)>`: runs of \
            encoded blocks, each with the certificate of its last",
    },
    Endpoint {
        path: crate::follower::STATE_SYNC_PATH,
        operation_id: "sync_state",
        summary: "Send a follower's encoded request for offers of states, or for a part of one",
        request: Some(describe_either_encoding::<Vec<u8>>),
        reply: describe_binary,
        reply_description: "The Borsh encoding of `Option<(Vec<u8>, Signature)>`",
    },
    Endpoint {
        path: crate::HEALTH_PATH,
        operation_id: "check_health",
        summary: "Check that this process runs",
        request: None,
        reply: describe_text,
        reply_description: "`ok`",
    },
    Endpoint {
        path: crate::READINESS_PATH,
        operation_id: "check_readiness",
        summary: "Check that this node answers queries, and votes or follows",
        request: None,
        reply: describe_text,
        reply_description: "`ok`",
    },
    Endpoint {
        path: METRICS_PATH,
        operation_id: "get_metrics",
        summary: "Get this validator's Prometheus metrics",
        request: None,
        reply: |_| json!({ "application/openmetrics-text": { "schema": { "type": "string" } } }),
        reply_description: "OpenMetrics text",
    },
    Endpoint {
        path: OPENAPI_PATH,
        operation_id: "get_openapi_document",
        summary: "Get this document",
        request: None,
        reply: describe_json::<Map<String, Value>>,
        reply_description: "An OpenAPI 3.1 document",
    },
];

pub fn create_routes() -> Router {
    let document = Bytes::from(create_document().to_string());
    Router::new().route(OPENAPI_PATH, get(([(CONTENT_TYPE, JSON_CONTENT_TYPE)], document)))
}

fn create_document() -> Value {
    let mut settings = SchemaSettings::draft2020_12();
    settings.definitions_path = "/components/schemas".into();
    let mut generator = settings.into_generator();
    let describe_path =
        |endpoint: &Endpoint| (endpoint.path.into(), describe_endpoint(endpoint, &mut generator));
    let paths = Map::from_iter(ENDPOINTS.iter().map(describe_path));
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Gerdt validator API",
            "version": PROTOCOL_VERSION.to_string(),
            "description": "A validator may lie: trust a reply only after checking its proofs. \
                A body of type `application/octet-stream` is the Borsh encoding of the JSON \
                body's type. Where a reply has both encodings, it uses that of the request.",
        },
        "paths": paths,
        "components": { "schemas": generator.take_definitions(true) },
    })
}

fn describe_endpoint(endpoint: &Endpoint, generator: &mut SchemaGenerator) -> Value {
    let error = describe_json::<ErrorReply>(generator);
    let reply = (endpoint.reply)(generator);
    let mut operation = json!({
        "operationId": endpoint.operation_id,
        "summary": endpoint.summary,
        "responses": {
            "200": { "description": endpoint.reply_description, "content": reply },
            "4XX": {
                "description": "The request is malformed (400), names nothing that exists (404), \
                    arrives too slowly (408), is too large (413) or exceeds its address's limit on \
                    concurrent requests (429)",
                "content": error,
            },
            "5XX": {
                "description": "The validator is behind or overloaded (503), or its disk is \
                    almost full (507). Retry, or ask another",
                "content": error,
            },
        },
    });
    let Some(describe_request) = endpoint.request else { return json!({ "get": operation }) };
    operation["requestBody"] = json!({ "required": true, "content": describe_request(generator) });
    json!({ "post": operation })
}

fn describe_json<T: JsonSchema>(generator: &mut SchemaGenerator) -> Value {
    json!({ JSON_CONTENT_TYPE: { "schema": generator.subschema_for::<T>() } })
}

fn describe_text(_: &mut SchemaGenerator) -> Value {
    json!({ "text/plain": { "schema": { "type": "string" } } })
}

fn describe_binary(_: &mut SchemaGenerator) -> Value {
    json!({ BINARY_CONTENT_TYPE: {} })
}

fn describe_either_encoding<T: JsonSchema>(generator: &mut SchemaGenerator) -> Value {
    let mut content = describe_json::<T>(generator);
    content[BINARY_CONTENT_TYPE] = json!({});
    content
}
