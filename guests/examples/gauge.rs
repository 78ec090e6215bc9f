//! The model of gauge.c in Rust.

use std::{error::Error, fs, io};

fn parse_numbers(text: &str) -> Result<Vec<f64>, std::num::ParseFloatError> {
    text.split_whitespace().map(str::parse).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let [level_m, site_value, deductible] = parse_numbers(&io::read_to_string(io::stdin())?)?[..]
    else {
        return Err("expected LEVEL_M SITE_VALUE DEDUCTIBLE".into());
    };
    let mut loss = 0.0;
    for elevation_m in parse_numbers(&fs::read_to_string("data")?)? {
        let damage_ratio =
            if elevation_m >= level_m { 0.0 } else { 1.0 - ((elevation_m - level_m) / 2.0).exp() };
        println!("{:6.2}", 100.0 * damage_ratio);
        loss += site_value * damage_ratio;
    }
    eprintln!("loss before the deductible: {loss:.2}");
    Ok(fs::write("payout_minor_units", (100.0 * (loss - deductible)).to_string())?)
}
